# A replica among peers of a much older release advised a force again

**Found by** a tester (a model), who ran `networks/canary`. It was never released.

**How it showed.** A new replica in a cluster of 0.2.0 logged only that its peers did not answer, and pointed to `replica force`.

**Cause.** The code that named the peers' release was removed after 0.5.1.

**Fix.** If a peer that it waits for speaks another protocol, the replica logs that, and does not mention a force.

**Test.** `TestAPeerOfAnotherProtocolIsNotTakenForGone`. Only the script checks the log's line.
