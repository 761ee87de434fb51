# After a force, damaged files are deleted for an erasure that they never held

**Found by** an independent reviewer (a model) of the fixes to backups. **Open.** It is a cost of [another fix](aside-outlives-erasure.md), which stays because erased data outlived "the data is gone".

**How it shows.** A replica moves its damaged files aside, and the ledger is forced with `--accept-loss`. If it has ever had an erasure, those files are deleted, though they may be the last copy of verdicts that the force gave up.

**Cause.** Only the damaged snapshot said how far they had been purged.

**Not tried.** Keep that in a file of its own, which moves aside with them, and delete them only for a later removal. A daily expiry would still delete them.

**Test.** `lab/known/aside-deleted-for-old-erasure.sh` is expected to fail.
