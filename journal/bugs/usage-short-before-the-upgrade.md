# Usage that 0.6.0 left short is called complete after a recovery

**Open.**

**Found by** a developer, a model, by reading.

**How it shows.** Release 0.6.0 passed over verdicts that had expired, and the ledger has at some time been restored or forced. Those days are short, with no doubt named.

**Cause.** That release kept no record of what it skipped. A total below the cursor shows it, but a recovery makes the numbers jump too.

**What is left to try.** No fix has been tried. Compare the total with the size of the tenant's checkpoint tree.

**Test.** `TestKnownUsageThatAnEarlierReleaseLeftShortIsCompleteAfterARecovery` is expected to fail.
