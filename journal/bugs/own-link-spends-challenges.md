# A coordinator that loses its link to some verifiers spends the checks in flight

**Found by** an independent tester (a model) of the core. **Open.**

**How it shows.** One coordinator is cut off from two of five verifiers, and its peer hears all. A submission that reaches it just then is INCONCLUSIVE, where `unavailable` is promised, and a twin at the peer is CONFIRMED. By reading, this lasts for 0.5 to 0.8 s. Nothing is wrongly confirmed.

**Cause,** by reading. The roll call ends in the tick in which the roster gives the verifiers up. `countedElsewhere` uses only `Reach.Better`, which is empty until the peer has next been asked and has answered.

**No fix has been tried.** It could answer retry-later until then, which would delay verdicts when a verifier really dies.

**Test.** `lab/known/own-link-spends-challenges.sh` is expected to fail.
