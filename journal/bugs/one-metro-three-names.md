# One metro counted as three

**Found by** a reviewer (a model), by reading, and the tester of timing and false passes (a model), on a cluster.

**How it showed.** Five verifiers within 12 km, listed in "Denver", "Denver, CO" and "Denver Metro", gave CONFIRMED.

**Cause.** Metros were compared by name alone.

**Fix.** From cluster version 3, metros that share a word and whose verifiers are all within 80 km of each other are listed as one. So are such metros with no word in common, like "Denver" and "Aurora", if two of their verifiers are within 25 km.
That leaves out verifiers on loopback addresses. A trial on one machine must list its metros close together, or the survey would refuse them, and no prover elsewhere can reach it.

**Cost.** A fleet that has three metros only by their names needs another verifier before `upgrade finish`.

**Test.** `TestNearbyMetrosThatShareAWordAreOne` and `TestSuburbsAreOneMetroWhateverTheirNames`.

**A bug of the fix,** found by a tester (a model). A verifier that was added between two metros made them one, and every ask got `no_coverage`. Names are now joined by position only if each adjoins all the others (`TestATownBetweenTwoMetrosDoesNotMakeThemOne`).

**More bugs of the fix,** found by a tester (a model) and by reading. The rule was private to enrolment, so nothing that foretells coverage knew it.
`upgrade finish` left such a fleet with no coverage and no way back, `apply` took a move into a city's suburbs for safe, and `plan` promised confirmations that no cluster would give.
All three now use the package `metro`, and the finish is refused. The tests are `TestAFinishThatWouldLeaveTooFewMetrosIsRefused`, `TestAProposalIsWeighedByTheMetrosThatItWouldList` and `TestSuburbsCountWithTheirCity`.
The planner's search still goes by the names in a fleet's file, so it reports such a refusal and may not mend it.

**Open.** Metros that meet in one town but are over 80 km across together still count apart (`TestKnownWideMetrosThatMeetInOneTownCountApart`). The planner draws such metros around New York, and joining them would leave regions uncovered.
What is left to try is a new rule of the judge that counts metros by the positions of the reports, which the picker and the planner would have to follow.
