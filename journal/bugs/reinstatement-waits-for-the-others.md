# A suspended voter is not let back while another catches up

- **Found by** a reader (a model) of [suspensions](../suspended-voters.md). **Open.** It costs time, and loses nothing.
- **Shows:** one of three is suspended. A second comes back on an empty disk, and the suspended one returns with a whole log. Nothing is saved until the second has caught up. Without suspensions, saves go on at once.
- **Cause:** a suspended voter is part of no quorum, so only the others can commit its reinstatement. `consensus/suspension.go` says why it may not stand in. A full disk that refuses that entry should do the same, but was not played.
- **Test:** `TestKnownASuspendedVoterIsNotLetBackWhileAnotherCatchesUp`.
