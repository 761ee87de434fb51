# A store that can never be purged is accepted

**Found by** an independent tester (a model) of stored history.

**How it shows.** A gateway that refuses every If-Match passes the probe, and gets the only copy of the packs. The first erasure is then never purged, and `status` fails.

**Cause.** The probe tries no If-Match that should succeed.

**Fix.** Before its first put of a pack, a replica replaces the probe with a true If-Match. If the store refuses that, packs stay on the disks, and `status` says why. The backup goes on.

**Cost.** In a bucket with versions, each start of a replica can leave one more version of the probe, of 51 bytes.

**Test.** `TestAStoreThatRefusesTrueTagsIsRefused`.
