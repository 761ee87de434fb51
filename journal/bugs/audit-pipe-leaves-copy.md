# `backup audit | head` left a copy of the backup

**Found by** an independent tester (a model) of backups.

**How it showed.** It stayed in the temporary folder, where no erasure reaches.

**Cause.** SIGPIPE ended the process.

**Fix.** SIGPIPE and SIGHUP are handled, and each run deletes the copies that no process has locked.

**Cost.** None.

**Test.** `TestAnErasedServerStaysErasedAfterARestore`.
