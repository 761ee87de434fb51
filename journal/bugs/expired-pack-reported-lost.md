# A pack that has wholly expired is reported as lost

**Open.**

**Found by** the developer of [groups of packs](../pack-groups.md) (a model), by reading.

**How it shows.** With over four tenants, and replicas whose `--window` differs, one replica can alert on a pack that another has rightly deleted.

**Cause.** A pack counts as expired only with its whole group, and the two have put it in different groups.

**Not yet tried.** Keep each pack's own last numbers in the snapshot, or do not delete an object that a peer still names.

**Test.** `TestKnownAnExpiredPackIsNotLostToAReplicaWithAnotherWindow`, expected to fail.
