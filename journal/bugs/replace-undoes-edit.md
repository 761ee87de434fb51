# A replacement's join undid a correction

**Found by** an independent tester (a model) of keys and nodes.

**How it showed.** A verifier got its old position back when its new machine joined.

**Cause.** The token carried the description from when it was made.

**Fix.** If the node has been edited since, the join takes its present description.

**Cost.** None.

**Test.** `TestAReplacementKeepsALaterEdit`.
