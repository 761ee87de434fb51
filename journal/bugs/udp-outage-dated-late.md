# Short outages of the verifiers' UDP were dated late, and counted against honest servers with data

**Found by** an independent tester (a model) of the clients.

**How it showed.** All five verifiers lost UDP for 8 s, with 6 s between, 20 times. Four honest servers with data at an interval of 10 s were all flagged, and 24 to 31 of their 42 slots were signed as slow.

**Cause.** A route counts as dead after two failed tests, up to 9 s after the cut. The outage was dated from the last uptime entry, which at that interval is 2 s old. A loss that ended between two entries was not listed.

**Fix.** A coordinator remembers each verifier's latest loss, from its last good test (`reach/loss.go`). The next uptime entry dates the outage from when two picked verifiers both lacked UDP, even if that is over.
What makes a loss is unchanged: two failed tests, and no other coordinator that gets an answer. Coordinators already count again when the outages change, so they agree.
Side by side on clusters, each server had 25 to 27 slow slots and an incident before, and 2 to 4 and no incident after.

Counting a route as dead from its first failed test left 13 to 19 slow slots, and would declare an outage before the peers have answered.

**Cost.** Such an outage can begin up to 4 s before the cut, and end up to two uptime entries after it. No format changes.

**Test.** `TestALossOfUDPThatIsNoticedLateCostsNoSlot` and `TestALossOfUDPIsDatedFromTheLastGoodTestOfTheSecondVerifier`. What is left is in [udp-cuts-unnoticed](udp-cuts-unnoticed.md).
