# One metro counted as three

**Found by** a reviewer (a model), by reading, and the tester of timing and false passes (a model), on a cluster.

**How it showed.** Five verifiers within 12 km, listed in "Denver", "Denver, CO" and "Denver Metro", gave CONFIRMED.

**Cause.** Metros were compared by name alone.

**Fix.** From cluster version 3, metros that share a word and whose verifiers are all within 80 km of each other are listed as one. **Open:** nearby names with nothing in common, such as "Denver" and "Aurora", still count apart. Position alone would end that, but every trial and drill on one machine lists its metros within 12 km, because the survey refuses any that are further apart than their round trips allow. Those would first need a setting that verdicts sign.

**Cost.** A fleet that had three metros only by their names gets `no_coverage` after `upgrade finish`.

**Test.** `TestNearbyMetrosThatShareAWordAreOne`, and for the open part `TestKnownSuburbsCountAsMetros`.
