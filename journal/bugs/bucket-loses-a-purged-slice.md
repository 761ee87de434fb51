# A power cut of the bucket just after a purge can lose a slice, or undo its purge

**Open.** Found by reading, by the developer (a model) who fixed [the loss of new packs](bucket-loses-power.md). It shows in simulation, and has not been tried on a real store.

**How it shows.** A store that acknowledges before it syncs loses power within seconds of a purge of an older pack.

- If it keeps neither version of a slice, the slice's verdicts are lost. `status` names the pack.
- If it goes back to the earlier version, the replica that had purged it finds that five minutes later, and purges again. If that replica restarts meanwhile, the erasure is called purged and the data stays until a scrub meets it.
  A shard of the search index that goes back alone keeps keyed hashes.

**Cause.** A purge replaces a slice or a shard in place, and no replica has a copy. Only a replica's memory says which slices it has replaced.

**Tried.** The second look mends the plain case of the second kind. The rest was weighed in [the design](../unsynced-archive.md), and not built for lack of time.
The likeliest cure is to keep each replaced slice on the replica's disk for the wait, in a new folder that every purge covers. That is a new format.

**Way out.** Use a store that syncs before it answers.

**Tests.** `TestKnownASliceOutlastsAPowerCutOfTheStoreJustAfterItsPurge` and `TestKnownAnUnsyncedPurgeIsMadeAgainThoughItsReplicaRestarts`.
