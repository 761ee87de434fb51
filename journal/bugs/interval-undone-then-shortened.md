# An interval that was changed and put back costs the next change its grace

**Found by** an independent tester (a model) of the clients. **Open.** No fix has been tried.

**How it shows.** An interval is shortened and put back at once. When it is later shortened before the next check, the honest server is flagged until its agent next asks, and the statement has that incident.

**Cause.** `Shortened` in `watch/silence.go` is set by the first edit and cleared only by a check.

**Test.** `lab/known/interval-undone-then-shortened.sh` is expected to fail.
