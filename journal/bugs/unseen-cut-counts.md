# A cut that no coordinator can attribute voids nothing

**Found by** an independent tester (a model) of verifiers' health. **Fixed.**

**How it showed.** All five verifiers report, are cut off from both coordinators for 6 s, and return. All counted in a CONFIRMED. The round trips were true, and 0.4.0 does the same.

**Cause.** A coordinator that loses most verifiers at once blames none. When no peer had a finding either, `catchUp` forgot the gap. The absence of a complaint stood for a sign of health.

**Options.** The first guess was a new field of the beat, in which a verifier says when it had no coordinator. A verifier cannot tell its cut from a stall or restart of all coordinators, so that would void
challenges in those cases too. A coordinator can: it knows that it ran, and the verifier's clock shows that beats were lost and not delayed.

**Fix.** Such a gap voids earlier passes, unless a peer that started before the gap answers while it is ready. That peer's findings are complete, by the same rule.

**Cost.** If a sole coordinator, or every coordinator, is cut off from the verifiers for over 1.5 s, the challenges that were open end INCONCLUSIVE. The test that required the opposite of a sole coordinator
is replaced: it now requires that of a coordinator with a listening peer.

**Test.** `gap_test.go` in the roster, and the tester's script on a cluster.
