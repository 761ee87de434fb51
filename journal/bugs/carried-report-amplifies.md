# An unchecked report could be used to amplify a flood

**Found by** an independent tester (a model), by reading, and then shown by a test. It was in no release.

**How it showed.** Each answer of 107 bytes that named a finished exchange had its unchecked report sent again, with no limit while the pass lived. Such a report is about three times as long.
It went only to the address that had answered, but whoever sits behind a carrier's NAT can answer from a shared address once, and then forge it from elsewhere.

**Fix.** It is sent at most 8 times over UDP. A prover that loses all of them does without it.

**The same for a checked report.** Up to 0.8.0 that was repeated to such an address without limit. It is longer than an answer by 3 bytes and the verifier's name, or by 12 more with IPv6.
The count has moved from the shelf of unchecked reports to the spent pass, and covers both. A hello is longer than a checked report, and gets it as often as it asks.

**Tests.** `TestACarriedReportIsNoUseForAFlood` and `TestACheckedReportIsNoUseForAFlood`.
