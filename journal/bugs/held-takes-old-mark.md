# A coordinator that waited for witnesses took a mark from a rollback

**Found by** an independent tester (a model) of the ledger's fixes. No release had it.

**How it showed.** A coordinator regained a rolled-back ledger, heard no witness for 3 s, and served nothing. Once the rollback had been noticed, the operator put the newer disks back.
They were refused as rolled back too, also after a restart of every coordinator.

**Cause.** It had [asked the ledger whether that had kept running](held-without-witnesses.md), and kept the mark of the reply. The newer disks lack that entry, and the verifiers passed the mark on.

**Fix.** The mark of that reply is dropped.

**Test.** `TestAClientThatIsHeldTakesNoMarkFromARollback`, and the tester's script on a cluster.
