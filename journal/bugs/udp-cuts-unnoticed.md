# Cuts of the verifiers' UDP that fail only one test count against honest servers with data

**Found by** the developer (a model) of the fix to [udp-outage-dated-late](udp-outage-dated-late.md). **Fixed** by [pinging verifiers during slots](../own-faults.md).

**How it shows.** Of 20 cuts of 8 s, two were not listed, and each of four honest servers had 2 to 4 slots signed as slow. Nine cuts of 4 s, 2 s apart, cost a server 8 slow slots. By reading, a cut of under 4.5 s is never listed, and one of over 9 s always is.
Also by reading, a slot stays slow if a statement was signed between it and the notice of its outage, since what is signed never changes.

**Cause.** Verifiers are tested every 4 s, and a loss needs two failed tests of 2.5 s each.

**Tried.** Counting the first failed test: 19 cuts of 20 were listed. It was not kept, since a coordinator would declare an outage before its peers have said whether only its own UDP is blocked.
Missing reports cannot be the evidence, as a host can withhold them.

**Test.** `TestACutOfUDPThatNoTestWouldNoticeIsALoss`.
