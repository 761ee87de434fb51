# One rise of the round trip halved a window again and again

**Found by** a developer (a model) of admission. A second (a model) reviewed the fix, and saw its test fail without it.

**How it showed.** In a test, a client's window fell from 699 KB to 187 KB in three rounds in which the round trip was already falling.

**Cause.** The count of rises was kept after a halving, so a queue that other clients had made halved the window in each round.

**Fix.** A halving clears the count.

**Cost.** None was measured.

**Test.** `TestOneRiseOfOthersQueueHalvesTheWindowOnce`. The trigger was not played by itself on a real cluster.
