# The test of nodes' rotations failed on starved cores

**Found by** `TestNodesRotateTheirOwnKeysUnderLoad` itself.

**How it showed.** On one crowded core, with the test paused for up to 1.9 s every second or two, five runs of about 25 failed. Each time a read of a saved verdict got
"this coordinator cannot reach the ledger". About 70 runs with shorter pauses or none passed.

**Cause.** The test was wrong. After a long stall a coordinator has lost every replica, and answers retry-later until it has heard that the ledger is not rolled back.
The promises allow that, but the test read each verdict only once.

**Fix.** The test repeats a read after retry-later, and after nothing else. It repeats a command after that refusal too, as it did while a coordinator was unsure of its verifiers.

**Cost.** None.

`TestRegionsAreVersionedAndPrivate` failed once in a like way, on an ask. The tests now repeat an ask while the coordinator is unsure of its verifiers.
