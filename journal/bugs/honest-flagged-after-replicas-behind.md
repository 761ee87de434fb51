# After the replicas' clocks were behind, honest servers are flagged as stopped

**Found by** an independent tester (a model) of the clients. **Open.**

**How it shows.** The replicas' clocks are behind by over two intervals for 25 s, and are corrected. Three servers that were CONFIRMED throughout are `silent` until their next check. The signed statement says for good that each stopped being checked, for 37 to 55 s.

**Cause,** by reading. `hear` in `internal/worker/watch/silence.go` sets `CheckedMs` to a verdict's date even when that is before the last one. The recorded outage covers only the true span.

**No fix has been tried.** The fold could date a verdict no earlier than the latest time that it has seen.

**Test.** `lab/known/honest-flagged-after-replicas-behind.sh` is expected to fail.
