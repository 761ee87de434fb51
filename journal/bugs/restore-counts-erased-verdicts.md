# After a restore, a statement may lack an erased server's last verdicts

**Found by** the developer of the fixes to watched servers, by reading. **Fixed.**

**How it showed.** A backup is from before the stored progress had counted some of a server's verdicts, and the restore applies that server's later erasure. The statement gives them only as "erased before they could be counted".

**Cause.** An erasure stores the progress first, but a restore must redact before it answers any read, and a redacted verdict names no server. Counting first would serve erased data. Putting the counts in the lists would keep them for ever.

**Fix.** A restore counts the backup's verdicts before it applies the lists, while it serves nobody. If a list comes later, the time is not called silence (`watch/unread.go`).

**Test.** `TestVerdictsThatExpireAtARestoreAreCountedFirstOrElseUnrecorded` and `TestChecksThatAreErasedUncountedAreNotSilence`.
