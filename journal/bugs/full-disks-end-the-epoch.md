# Open challenges expired when most replicas' disks filled at once

**Found by** the outside check's drill `disks`, in one run of two.

**How it showed.** Two replicas of three ran out of space, and each closed its data folder and opened it again within a second. The leader started an epoch, and 140 submissions were told early that their challenge had expired. The drill found no lost or second verdict.

**Cause.** An epoch ends when most replicas start at once, since their machines may have been put back. A replica that opened its folder again counted as starting, though its process had kept running.
My first guess was [the wait for marks after each opening](slow-start-hears-no-marks.md), which has no part in it.

**Fix.** The process remembers how far its log was acknowledged, and any doubt that it had heard of. If the log that it opens goes as far, it tells its peers that the log is intact. A disk that is put back under a running process still ends the epoch.
The flag on the wire was there already, and was read only for this count, so no format changes.

**Tests.** `TestFailingDisks` now holds a challenge open across the fault, and failed 6 times of 6 without the fix. `TestFoldersThatAreOpenedAgainAreDoubtedOnlyIfTheyWentBack` and `TestADoubtOutlastsOpeningTheFoldersAgain` hold its limits.
