# One metro counted as three

**Found by** a reviewer (a model), by reading, and the tester of timing and false passes (a model), on a cluster.

**How it showed.** Five verifiers within 12 km, listed in "Denver", "Denver, CO" and "Denver Metro", gave CONFIRMED.

**Cause.** Metros were compared by name alone.

**Fix.** From cluster version 3, metros that share a word and whose verifiers are all within 80 km of each other are listed as one. So are such metros with no word in common, like "Denver" and "Aurora", if two of their verifiers are within 25 km.
That leaves out verifiers on loopback addresses. A trial on one machine must list its metros close together, or the survey would refuse them, and no prover elsewhere can reach it.

**Cost.** A fleet that had three metros only by their names gets `no_coverage` after `upgrade finish`.

**Test.** `TestNearbyMetrosThatShareAWordAreOne` and `TestSuburbsAreOneMetroWhateverTheirNames`.
