# A deposed leader took its own log for a broken disk

**Found by** the lead developer (a model), once, when `TestLeaderFails` ran under the race detector. A leader that had been cut off logged "requested entry at index is unavailable" and opened its data folder again.
That counts as a restart, and another replica had just been stopped, so the ledger waited for that one. No verdict was lost.

**Cause,** by reading. The node took every entry up to its last receipt to be on disk. But a write that replaces a log's tail shortens the log before its receipt comes, and a second write may already be waiting to lengthen it.
A message to a peer then read an entry that was not there. It was not shown that this is what happened in that run.

**Fix.** The node reads only up to the first entry that a pending write replaces.

**Test.** `TestNoEntryIsReadWhileAWriteReplacesIt`.
