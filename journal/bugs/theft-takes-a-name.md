# The runbook for theft missed a replaced node and servers' join tokens

**Found by** an independent reviewer (a model) of the fixes to keys and nodes.

**How it showed.** An admin key replaced a coordinator, moved a verifier and made a join token for servers. After its revocation `nodes list` had the same names and addresses, and all three changes stood.

**Cause.** The runbook looked only for nodes with strange names, and for nodes' tokens.

**Fix.** It now removes each node that does not work on the operator's own machine before the keys are rotated, revokes `fleet tokens`, and compares the nodes with the plan.

**Cost.** None.

**Test.** None: only the runbook changed.
