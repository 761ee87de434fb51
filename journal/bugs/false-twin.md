# A restarted replica was said to run twice

**Found by** an independent tester (a model) of the ledger.

**How it showed.** A replica was killed and started while it was cut off. After the cut, `status` told the operator to find its copy.

**Cause.** The kernel sent the dead process's last messages at its next retransmission, seconds after the new run had connected. One message that was over 2 s late counted as a twin.

**Fix.** Two runs must each be heard for 2 s, side by side, with no silence as long. Only the alarm changes: replicas refuse an older run by its generation.

**Test.** `TestLastWordsThatComeLongAfterACutAreNoTwin` in `internal/base/twins`.
