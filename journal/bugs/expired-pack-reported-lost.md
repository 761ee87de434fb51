# A pack that has wholly expired is reported as lost

**Found by** the developer of [groups of packs](../pack-groups.md) (a model), by reading.

**How it shows.** With over four tenants, and replicas whose `--window` differs, one replica can alert on a pack that another has rightly deleted.

**Cause.** A pack counts as expired only with its whole group, and the two have put it in different groups.

**Fix.** The members beside a missing one say where each tenant's log stood before and after it. If all numbers between have expired, neither a scrub nor a purge takes it for lost. No format changes.

**Cost.** Two more packs are opened for each tenant of the group, only when a member is missing. Their answers are remembered.

**Test.** `TestAnExpiredPackIsNotLostToAReplicaWithAnotherWindow`.
