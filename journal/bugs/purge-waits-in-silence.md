# A purge could wait for ever while `status` passed

**Found by** a reviewer of the design (a model), by reading.

**How it showed.** An erasure stayed unpurged with no cause in the log or in `status`, and the alert came after a day.

**Cause.** A chore that waits for another replica, the archive's holder or the search index returns `ErrBehind`, which counted as a success however long it lasted. A replica with no archive reported no failure of a purge at all.

**Fix.** After two minutes with no success, the wait is a failure like any other, with its cause. A replica with no archive reports its purge's failure after the same time.

**Cost.** `status` also fails while the leader takes over two minutes to index packs again after an expiry.

**Wrong guesses.** That the same rule suits archiving, and may count from an earlier failure. In the drill `archive`, `status` then failed through the whole backlog after an outage.

**Test.** `TestAPurgeThatWaitsForLongIsAProblem`.
