# Short outages of the verifiers' UDP are dated late, and count against honest servers with data

**Found by** an independent tester (a model) of the clients. **Open.**

**How it shows.** All five verifiers lose UDP for 8 s, with 6 s between, 20 times. Four honest servers with data at an interval of 10 s are all flagged, and 24 to 31 of their 42 slots are signed as slow. One unbroken cut costs a slot or two, and flags nobody.

**Cause.** A route counts as dead after two failed tests, up to 9 s after the cut. The outage is dated from the last uptime entry, which at that interval is 2 s old. By reading, the default interval hides most of the lag, since its entries are 10 s apart.

**Tried.** Counting a route as dead from its first failed test. In one run 19 cuts of 20 were listed and nobody was flagged, but 13 to 19 of 29 to 36 slots were still signed as slow.
It was not kept: it is no cure, and a coordinator would declare an outage before its peers have said whether only its own UDP is blocked.

**Not tried.** Dating the outage from the route's last good test. Coordinators have scored those slots by then, so they would disagree after a restart, unless every state waited 9 s longer.

**Test.** `lab/known/udp-outage-dated-late.sh` is expected to fail.
