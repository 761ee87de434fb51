# A follower never caught up while saves were late again and again (never released)

- **Found by** a second reader of [the branches](../chain.md#the-branches-alone), a model, in the simulation.
- **How it showed.** Under a heavy load, with the majority's disks syncing every 150 to 225 ms, a follower that had returned fell further behind for good. It lost 17 to 44 entries for every 100 that were committed.
- **Cause.** Catching up paused in the first second of late saves. Such disks make saves late for a few ticks in each sync, so every spell was a first second.
- **Fix.** A follower pauses only while it has gained an eighth of the load since it began, but for one pause. That is the least pace of any catching up.
- **Cost.** A follower that returns and gains nothing gets one pause, and then only slows down for late saves. One that fell behind while it ran ordinarily gets no pause, which a second reader, a model, found by reading. That was not measured on machines.
- **Test.** `TestCatchingUpEndsThoughSavesAreLateAgainAndAgain`.
