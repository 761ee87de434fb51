# An upload of the search index that lands very late is never deleted

**Found by** the index's author, by reading. An independent tester (a model) wrote the case.

**How it shows.** The put of a shard gets no answer, and its segment is given up or merged, and deleted. The store then carries the put out.
The bucket keeps keyed 64-bit hashes of that shard's subjects and contexts, also after their erasure. No search reads them, and the key is not in the clear in the bucket.

**Cause.** A purge finds segments by their markers, which went with the segment. A new shard's put needs only that no such object exists.

**Fix.** A replica remembers for a day or more the segments that it has deleted, and looks for their shards again, ever less often. That costs about five listings for each.

**Test.** `TestAShardThatLandsAfterItsSegmentWasDeletedIsDeletedToo`.

**What is left.** A replica forgets them when it restarts, and a shard can stay until the next look. Listing every shard is too slow for each purge: by arithmetic ten years have over six million.
To cure it by hand, delete every version of each `shard-ID-*` object that has no `search-ID.*` beside it.
`TestKnownAShardThatLandsLateIsDeletedThoughTheReplicaRestarts` shows it.
