# A replica that a force gave up can resume the replaced ledger

- **Found by** reasoning about [suspensions](../suspended-voters.md), and again by a tester, which was a model. **Open**, outside the fault model: the runbook says to start such a replica only on an empty folder.
- **Shows:** c is suspended, b dies, and a and c are forced. Later a returns on a disk and credentials from before the force, b is started on its own disk, and c is out of reach. a and b then lead the replaced history.
  A coordinator that has served the forced history refuses them, and so does one that has heard a witness of it.
- **Why nothing could tell:** a and b are in exactly the state of a ledger that lost power while c was dead, and that ledger must go on without c.
- **Test:** `TestKnownAReplicaThatAForceGaveUpResumesTheOldHistoryBesideAnOldDisk`.

**After a restore it takes no old disk.** Another tester (a model) showed that on real processes, three times of three. l1 is cut off and suspended, l2 and l3 lose power, and l1 is restored. l2 and l3 then start on their own disks,
with a coordinator and half of the verifiers that have heard nothing of the restore. They serve, and the verdicts that they return are lost when the cut heals. In 0.7.0 they waited for l1, so this is a cost of suspensions.
The runbook says to keep such machines off. The test is `TestKnownTheReplicasThatARestoreGaveUpDoNotResumeOnTheirOwnDisks`.

**No cure was built.** Both cases begin with a command that accepts a loss, and go on with a machine that the runbook says to switch off. The replicas that resume have heard nothing of that command, and have the same bytes as after a power cut beside a dead replica.
So any rule that stopped them would also stop that restart, which is what suspensions are for.
