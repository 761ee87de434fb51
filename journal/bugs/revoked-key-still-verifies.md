# After the runbook for a theft, the stolen signing key's exports still verified

**Found by** the tester of clocks, retention and revocations (a model), at 0.8.0.

**How it showed.** The signing key was rotated and revoked as the runbook said. An export that it had signed was still VERIFIED with the audit key, so the thief could go on forging exports and statements.

**Cause.** `verify` works offline, and takes any key that the audit key has endorsed. An endorsement has no end, and the runbook kept the audit key. Where its step 4 did replace that, it was before the revocation, so the new key endorsed the stolen one too.

**Fix.** The runbook has commands for the signing key, which end by replacing the audit key after the revocation. Every theft that gives the signing key leads to them.
`keys revoke` said that exports stop verifying, and now names that step.

**What cannot be done.** No change to the service reaches an offline check: the thief writes the whole file, and leaves out any list of revocations. An endorsement with an end does not help, since the thief dates the file too.
So the auditor must be given something new, and a new audit key is the least.

**Cost.** Everyone who verifies needs the new key, and must get old exports and statements again.

**Tests.** The end of `.ci/runbooks faults` runs the commands as written, and wants the old export refused and a new one verified. `lab/repro/gaps/revoked-key-still-verifies.sh` is the tester's script, made to follow the page.
