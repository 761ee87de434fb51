# `nodes verify` passed although a thief's key stood in a node's name

**Found by** a tester (a model), by reading, and shown in a test of a whole cluster by a developer (a model). No release had the command.

**How it showed.** A coordinator's thief wrote its own key into a verifier's listing, and into the keyring as that of another coordinator. `nodes verify` passed. Each later keyring was then encrypted to the thief.
The real coordinator stops with an error once it sees that, but one that is switched off says nothing.

**Cause.** The command compared only certificates, and took a fingerprint from any line of the file.

**Fix.** `nodes fingerprint` also prints the node's public key. `nodes verify` compares whole lines, and takes the key from where it is used: the listing or the keyring.

**Addresses** are not compared, and need not be. A node takes its address from the catalog, so its own folder is no witness of that. A machine at a false address has neither the certificate nor the key, so it gets no check-in, entry or counted report.
It can only make the node unreachable, and the runbook's `apply --dry-run` compares addresses and positions with the plan.

**Cost.** None.

**Test.** `TestNodesVerifyFindsAKeyThatAThiefHasPutInANodesName`.
