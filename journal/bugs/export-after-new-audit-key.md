# An export with a redaction was called forged after a new audit key

**Found by** an independent tester (a model) of the clients. **Fixed.**

**How it showed.** The audit key was changed as documented, and the scheduled export added to its file. The file then failed `verify` under both audit keys.

**Cause.** The line that gives a redaction's signing key kept the old audit key's endorsement, and the last line had the new one's. `verify` required both.

**Fix.** That key must be on the last line anyway, so only the endorsement there counts. Files that were harmed verify again.

**Cost.** None.

**Test.** `TestAnExportWithARedactionGoesOnUnderANewAuditKey`.
