# `regioncheck_verdicts_total` missed verdicts that were saved late

**Found by** a developer (a model), who [gave a test longer](../busy-tests.md). A reviewer (a model) showed it on a cluster.

**How it showed.** Both followers froze for 7 s under 200 checks a second. The log gained 509 verdicts, and the counter rose by 327.

**Cause.** A coordinator counts a verdict when the ledger answers that its save was the first. It gives a save up after 5 s, and the entry can be committed later. The repeat is then not the first.

**Fix.** A save that was sent and given up is looked up until it is found or its challenge expires. It counts if the verdict has its bytes, and is dated while its request was out. The date keeps a repeat at another coordinator from counting twice.
The same fault then counted 503 of 503 and 499 of 499, and a frozen sole replica 500 of 500.

**Cost.** One look-up at a time for each coordinator, which gives way to saves.

**What is left.** A verdict does not say which coordinator proposed it. So a request that reaches the leader only after it was given up is still missed, and equal saves that two coordinators give up together count twice. The second was later seen, and [a tag in the record](../third-rule.md#a-verdict-counted-twice) ends both.

**Tests.** `TestASaveThatWasGivenUpIsCountedIfItMadeTheVerdict` and `TestASaveThatIsGivenUpSaysWhenItMayHaveBeenMade`.
