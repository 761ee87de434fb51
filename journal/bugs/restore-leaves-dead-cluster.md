# A restore succeeded and left a cluster that could not serve

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** `restore --erasures-only` exited with 0 with the credentials of a replica that had been removed after the backup, or after every coordinator had been replaced. No coordinator then stayed in service.

**Cause.** Running nodes remember revocations. They hear that one is undone only from a node that they refuse, and the newer coordinators are revoked by the restore.

**Fix.** `restore` refuses both, and names `recover`, which gives every node new credentials.

**Cost.** The second refusal comes after the backup has been read.

**Test.** `TestARestoreRefusesToMakeALedgerThatNoCoordinatorWouldUse` in `internal/cli`.
