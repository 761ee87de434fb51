# After a recovery, erasures matched none of a reader's lines

**Found by** the tester of the libraries (a model), on a cluster.

**How it showed.** The tenant's first feed key was newer than the backup. Once it was made again, each subject had another `subject_ref`.

**Cause.** The salt was drawn with that key.

**Fix.** It is drawn with the tenant, or at its next edit. If an older tenant's is lost, a cursor of version 3 is refused.

**Cost.** None.

**Test.** `TestATenantHasItsFeedsSaltFromTheStart`.
