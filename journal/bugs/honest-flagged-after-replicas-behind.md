# After the replicas' clocks were behind, honest servers are flagged as stopped

**Found by** an independent tester (a model) of the clients.

**How it shows.** The replicas' clocks are behind by over two intervals for 25 s, and are corrected. Three servers that were CONFIRMED throughout are `silent` until their next check. The signed statement says for good that each stopped being checked, for 37 to 55 s.

**Cause.** `hear` in `internal/worker/watch/silence.go` sets `CheckedMs` to a verdict's date even when that is before the last one. The recorded outage covers only the true span.

**Fix.** The server's memory also keeps how far the time had come (`ReachedMs`), and from then on silence is counted from there. The check keeps its own date: clocks that are put right go back too, and a server that then stops must be flagged.
The same mistake made a proof lapse at the correction, and brought a lapsed one back while the clocks were behind. `bridge` in `watch/clocks.go` mends both.

**Test.** `TestClocksThatWereBehindFlagNoHonestServerAndExcuseNoOther`, `TestClocksThatGoBackBringBackNoProof`. The case that showed it holds on a cluster.
