# A store that can never be purged is accepted

**Open.**

**Found by** an independent tester (a model) of stored history.

**How it shows.** A gateway that refuses every If-Match passes the probe, and gets the only copy of the packs. The first erasure is then never purged, and `status` fails.

**Cause.** The probe tries no If-Match that should succeed.

**Not yet tried.** Add such a put. It would leave a version of the probe each time, and would stop the backups of a cluster that already uses such a store, so it should refuse only packs.

**Test.** `TestKnownAStoreThatRefusesTrueTagsIsRefused`, expected to fail.
