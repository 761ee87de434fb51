# Servers at the end of a long list are signed as stopped

**Open.**

**Found by** the tester of watched servers, a model, on real processes at 217042ec.

**How it shows.** A list that takes over six intervals to save edits a server in its last rows. The server is CONFIRMED throughout, and its statement says that it stopped being checked.

**Cause.** The edit is dated before its first part, but agents get the old terms until their own part is saved.

**What is left to try.** No fix has been tried. Date the edit by its last part, or excuse the time of saving.

**Test.** `TestKnownAServerAtTheEndOfALongListIsSignedAsStopped` in `internal/worker/watch` is expected to fail.
