# A second border made a server's first REJECTED be forgotten

**Found by** an independent tester (a model) of the clients.

**How it showed.** A server was REJECTED under a border and under a small correction of it, and then confirmed under one that was too wide. Under the first border again it had no flag.

**Cause.** Its memory kept only the last border under which it was REJECTED.

**Fix.** It keeps the last five. If one has been dropped, any change of border flags the server until it is confirmed again.

**Cost.** None.

**Test.** `TestARejectionHoldsAgainWhateverBordersCameBetween`, and the model.

Since [0.8.0](../measured-statements.md#outside) a dropped rejection flags nothing, and the test is `TestOutsideFollowsFromTheRejectionsAndTheBorderInForce`.
