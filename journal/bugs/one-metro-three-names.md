# One metro counted as three

**Found by** a reviewer (a model), by reading, and the tester of timing and false passes (a model), on a cluster.

**How it showed.** Five verifiers within 12 km, listed in "Denver", "Denver, CO" and "Denver Metro", gave CONFIRMED.

**Cause.** Metros were compared by name alone.

**Fix.** From cluster version 3, metros that share a word and whose verifiers are all within 80 km of each other are listed as one. So are such metros with no word in common, like "Denver" and "Aurora", if two of their verifiers are within 25 km.
That leaves out verifiers on loopback addresses. A trial on one machine must list its metros close together, or the survey would refuse them, and no prover elsewhere can reach it.

**Cost.** A fleet that has three metros only by their names needs another verifier before `upgrade finish`.

**Test.** `TestNearbyMetrosThatShareAWordAreOne` and `TestSuburbsAreOneMetroWhateverTheirNames`.

**A bug of the fix,** found by a tester (a model). A verifier that was added between two metros made them one, and every ask got `no_coverage`. Release 0.8.0 therefore joined names by position only if each adjoined all the others.

**A bug of that cure,** found by the tester of verdicts (a model). Denver and four suburbs, 37 km across in all, were listed as three metros and gave CONFIRMED, since a city could not have suburbs on two sides.
A city between two suburbs has the same shape as a town between two metros, so no rule of positions can tell them apart. From cluster version 5 both are one metro, as the glossary says, and the loss of coverage is guarded where it happens:
an invitation, a move and `upgrade finish` are refused if the joining would leave a region too few. None of the lab's three fleets is listed differently.
The tests are `TestACityHasSuburbsOnAllSidesWithinTheWidthOfAMetro` and `TestWhatWouldJoinMetrosAndLeaveTooFewIsRefused`.

**More bugs of the fix,** found by a tester (a model) and by reading. The rule was private to enrolment, so nothing that foretells coverage knew it.
`upgrade finish` left such a fleet with no coverage and no way back, `apply` took a move into a city's suburbs for safe, and `plan` promised confirmations that no cluster would give.
All three now use the package `metro`, and the finish is refused. The tests are `TestAProposalIsWeighedByTheMetrosThatItWouldList` and `TestSuburbsCountWithTheirCity`.
The planner's search still goes by the names in a fleet's file, so it reports such a refusal and may not mend it.

**Open.** Metros that meet in one town but are over 80 km across together still count apart (`TestKnownWideMetrosThatMeetInOneTownCountApart`). The planner draws such metros around New York, and joining them would leave regions uncovered.
What is left to try is a new rule of the judge that counts metros by the positions of the reports, which the picker and the planner would have to follow.
