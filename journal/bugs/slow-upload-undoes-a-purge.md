# A slow upload undid a later purge

**Found by** an independent tester (a model) who tried faults that other projects' users have reported.

**How it showed.** On SeaweedFS 4.09, one replica's upload for an earlier erasure took 13 s, and replaced the slice that a later erasure had purged. `audit erasure` said that the data was gone, and the bucket had the subject.

**Cause.** That store judges `If-Match` as a put begins, and not again when its body has come. It passed the replicas' test of conditions, which never had two puts under way.
Shards of the search index are replaced on the same condition, and had the same race.

**Fix.** Before its first put of a pack, a slice or a shard, a replica makes a small object and replaces it twice on one condition. The first put's body waits for the second's answer. A store that takes both gets no such object, and `status` says why. The backup replaces nothing, and goes on.

| Not chosen | Why not |
|---|---|
| Ask the fence again after each put, and purge again | The sender may have crashed, or have given the request up, and the put lands all the same |
| Leave a marker for each replaced object, and have the last listing purge those again | It would work on any store. But a shard's contexts cannot be found again once the packs are purged, so the marker would have to keep what is being erased |

A second reader (a model) saw that a hedged try at making that object could land between the two puts, and bring its first tag back. A sound store then took both, and was refused for a minute. So the object is made with `If-None-Match`.

**Cost.** Such a store must be upgraded or replaced. Until then packs stay on the replicas' disks, and no erasure that needs a put is called purged. The test takes about 0.3 s once in each run of a replica, or 3 s on a store that locks the object.

**Limits.** The test cannot see through a gateway that collects a whole request before it passes it on, though a slow link then never reaches the store either. Nor can it see a store that pauses between judging and writing.

**Test.** `TestAStoreThatJudgesAConditionAsAPutBeginsGetsNoPackSliceOrShard` and `TestALateTryAtMakingTheProbeDoesNotGetASoundStoreRefused`.
