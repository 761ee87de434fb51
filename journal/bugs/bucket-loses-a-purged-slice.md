# A power cut of the bucket just after a purge lost a slice, or undid its purge

**Found by** reading, by the developer (a model) who fixed [the loss of new packs](bucket-loses-power.md). It shows in simulation, and has not been tried on a real store.

**How it showed.** A store that acknowledges before it syncs loses power within seconds of a purge of an older pack. If it kept neither version of a slice, that slice's verdicts were lost.
If it went back to the earlier version, and the replica that had purged it restarted, the erasure was called purged while the data stayed.

**Cause.** A purge replaces a slice in place. No replica had a copy, and only one's memory said which slices it had replaced.

**Fix.** From cluster version 5 a replica syncs each new slice to the folder `replaced` before it puts it. Five minutes later it compares the two, and sends again what the store has lost. After a restart the copies say where to look.
A copy may have verdicts that are erased next. So each pass compares the copies too, and deletes those that a peer has replaced since. If one was put back, everything is purged again.

| Not chosen | Why not |
|---|---|
| Fetch the whole pack, and keep its file as for a new one | An erasure would again read all of each pack that has its subject, which slices are there to avoid |
| Put a second object first, and replace the slice once that is synced | Each purge would take five minutes more, and the second object would need purges too |
| Let the copies age out, and call no erasure purged until they have | Erasures that follow each other would each wait five minutes more |

**Cost.** Two syncs for each replaced slice, and a read of it from the bucket at each later pass of those five minutes that concerns its pack. Copies go early if they take more than the room that is left.

**Left.** Only the replica that replaced a slice has its copy. The slice is still lost if that disk is destroyed in the same half minute as the store's power fails.
A shard of the search index that goes back alone keeps keyed hashes.

**Tests.** `TestASliceOutlastsAPowerCutOfTheStoreJustAfterItsPurge` and `TestAnErasureReachesTheCopiesOfSlicesThatWerePurgedJustBefore`.
