# A peak filled the disks, and the ledger stayed stopped

**Found by** an independent tester (a model) of the ledger at a high rate.

**How it showed.** The disks held over four windows, and the archive was well. A peak filled them with log. Nothing was packed afterwards, even after restarts, so no check got a verdict until the disks were enlarged. It did so in 3 runs of 3.

**Cause.** Packing waited for a peak to pass until the log was eight windows, whatever the free space. And a full replica never packed, though only packing could give it room.

**Fix.** The wait also ends once the disk has room for under eight packs' worth of log, and packing takes more cores as that room shrinks. A full replica packs into its reserve.
A pack's size is not known beforehand, so its writing stops before it takes the last 32 MiB, and is tried again.

**Cost.** On such disks packing competes with saves during a peak. A pack that does not fit in the reserve still needs a person to free space.

**Result.** The script held in 2 runs of 2, on two cores that were shared with other work. Packing could not keep up there, so each disk was full a few times, and recovered by itself.
A third run, on busier cores, never reached a peak, and failed in its set-up.

**Tests.** `TestPackingStopsWaitingForAPeakOnceTheDiskIsShort`, `TestPackingLeavesTheLastOfADisk` and `lab/repro/core/peak-fills-the-disks.sh`.
