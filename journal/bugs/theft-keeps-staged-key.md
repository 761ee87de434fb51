# The runbook for theft activated a key that the thief held

**Found by** an independent tester (a model) of keys and nodes.

**How it showed.** After the whole runbook, a stolen coordinator's signature verified under the only published key.

**Cause.** A rotation takes up any staged key. The runbook also set the recovery key after the rotations, and left API keys alone.

**Fix.** Staged keys are revoked whenever a reader leaves the keyring, and a reader that is no coordinator is dropped at each change. The runbook takes back API keys, nodes, tokens and the recovery key before it rotates. A recovery key's id covers only its proof, so it is always set again.

**Cost.** A rotation that is under way when a coordinator leaves must begin again. A thief who wrote a certificate of its own into another node's entry is not caught.

**Test.** `TestAReaderThatLeavesKnowsNoKeyThatWillBeUsed`.
