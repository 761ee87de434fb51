# A restore set aside a returned verdict after a power cut

**Found by** an independent tester (a model) of clients' records.

**How it showed.** One replica survived with the last verdict, and the restored ledger lacked it.

**Cause.** One disk cannot tell a returned entry from a replaced one, and the coordinator's mark died with it.

**Fix.** A coordinator [syncs the mark before it returns the verdict](../durable-witnesses.md#what-a-force-and-a-restore-keep). If its disk is lost too, the verdict is [still set aside](restore-without-marks.md).

**Cost.** A sync on the coordinator in each verdict's wait.

**Test.** `TestARestoreKeepsTheLastVerdictOfASurvivorThatIsBehind`.
