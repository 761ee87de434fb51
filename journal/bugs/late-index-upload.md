# A late upload outlived "purged"

**Found by** the index's author, by reading. An independent tester (a model) wrote the case.

**How it shows.** The put of a shard gets no answer, and its segment is given up or merged, and deleted. The store then carries the put out.
The bucket keeps keyed 64-bit hashes of that shard's subjects and contexts, also after their erasure. No search reads them, and the key is not in the clear in the bucket.

**Cause.** A purge finds segments by their markers, which went with the segment. A new shard's put needs only that no such object exists.

**First fix.** A replica remembered for a day or more the segments that it had deleted, and looked for their shards again, ever less often. That costs about five listings for each.

It forgot them when it restarted. And "purged" did not wait for a look, nor for the sweep that deletes a deposed leader's late piece of the backup.

**Fix, in 0.8.0.** The fault model now bounds the bucket: it carries out a request within 15 minutes or never. The leader hears from every replica that it has purged, waits that long, lists again, and records it. Only then is an erasure purged.
A deleted segment leaves a tombstone in the bucket until such a wait has ended, and the list in memory is deleted.

| Not chosen | Why not |
|---|---|
| List every shard | By arithmetic ten years have over six million |
| Wait from when every replica has applied the erasure | Until it has packed, the leader can still ship entries with the subject |
| Keep the `.retired` marker for a day | Every search lists the markers, 0.7.0 deletes those, and an age needs a clock that all leaders share |
| Keep the start of the wait in the ledger | The ledger's time can step. A new leader waits again, which costs only time |
| A bound in the archive's URL | The ledger compares addresses, and scripts append prefixes to them |

**Cost.** With an archive, `audit erasure` says yes 15 minutes later than the data has gone. Each purge lists the packs twice. The replicas' own count of pending purges, which backups and alerts go by, does not wait.

**Limits.** A put that lands after 15 minutes is outside the fault model: nothing tells it from one that was dropped.

**Two more, with the same cause.** Only the sender's memory knew of these puts, so a restart lost them, and the last listing did not look. The author found the first by reading, and a tester (a model) the second, and showed both.

- A slice lands after its pack has expired whole. It has no head, so no listing of packs leads to it. A deleted pack now leaves a tombstone too.
  Unlike a segment's id, a pack's name can be used again. So its slices stay if the snapshot wants it or it has a head.
- A small pack's first put lands after a purge has found no object. The pack's next upload replaces it, and a bucket with versions keeps the erased verdict for good.
  The last listing now also visits each pack that is not yet archived or has more than one version.
  Its first form excused a locked version whenever any later erasure waited for a lock, and so said "purged" too soon. A second reader (a model) showed that. It now excuses only a version that is clean of the listed removals.

**A tombstone could go too soon.** The known issues listed the late slice for a while after its fix. A developer (a model) who set out to delete that row found that it was still true in another way.
The first replica to purge an expiry leaves the tombstone, and any wait that began after that deleted it. But another replica could still be repeating the put of a slice, since the client repeats one without asking the fence.
That replica found no head, and so left no tombstone of its own. If it then restarted, and the slice landed, it stayed for good. The test showed that in 12 runs of 12.
A wait now takes only the tombstones of removals that every replica had purged when it began. To take them only while no removal is unpurged would keep them for ever in a busy cluster, so the leader remembers one listing until its removals are purged.
The tests are `TestATombstoneOutlastsTheUploadsOfTheLastReplicaToPurge` and `TestTombstonesAreDeletedThoughSomeRemovalIsAlwaysUnpurged`.

**Tests.** `TestAnErasureIsPurgedOnlyOnceNoLateUploadCanUndoIt`, `TestAPurgeWaitsForLateUploadsOnlyOnceEveryReplicaHasPurged`, `TestAShardThatLandsLateIsDeletedThoughTheReplicaRestarts` and `TestAnErasureIsNotPurgedBeforeItsLastListing`. The rest are in `internal/ledger/store/purge_late_test.go`.
