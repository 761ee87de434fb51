# A server that is REJECTED while the replicas' clocks are behind is missing from the statement

**Found by** an independent tester (a model) of the clients. **Open.**

**How it shows.** The replicas' clocks are an hour behind. A server is abroad and REJECTED, and is home and CONFIRMED before they are corrected. The signed statement covers those verdicts, verifies, and says "Proven outside at some time: 0". The log keeps the verdicts.

**Cause,** by reading. In `internal/worker/watch/progress.go`, a verdict dated before `SettledMs` settles no time, and an incident exists only as settled time. The later CONFIRMED clears `OutsideMs` before any is settled.

**No fix has been tried.** Each REJECTED could record an `outside` span, even of no length.

**Test.** `lab/known/rejected-lost-while-replicas-behind.sh` is expected to fail.
