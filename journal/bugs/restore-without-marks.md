# A restore sets aside returned verdicts whose marks are lost too

**Open.** No fix is possible without a risk of two verdicts.

**Found by** the developer of the rollback fixes.

**How it shows.** One replica survives with the last returned verdicts, and has not heard that they are committed. Their coordinator's disk is gone. The restore lists them as set aside, and they are not in the audit log.

**Cause.** That disk is [just what it would be](../durable-witnesses.md#what-cannot-be-had) if the lost replicas had returned other verdicts for those challenges.

**Test.** `lab/known/restore-without-marks.sh`, expected to fail.
