# `apply` failed while only the verifiers were upgraded

**Found by** an independent reviewer (a model) of the fixes to `apply`. No release had it.

**How it showed.** With the new command and coordinators of 0.4.0, any edit or removal ended with "in_turn is not a known member". An upgrade may stay at that step for days.

**Cause.** `apply` sent the new field with every proposal.

**Fix.** It sends it only when several replicas are to be removed, since it changes nothing otherwise.

**Test.** `TestOnlySeveralReplicasAreProposedInTurn`.
