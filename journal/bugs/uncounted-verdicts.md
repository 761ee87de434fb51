# `regioncheck_verdicts_total` misses verdicts that are saved late

**Found by** a developer (a model), who [gave a test longer](../busy-tests.md). A reviewer (a model) showed it on a cluster. **Open.**

**How it shows.** Both followers froze for 7 s under 200 checks a second. The log gained 528 verdicts, clients got all of them, and the counter rose by 394. Pauses of 1 and 3 s lost no count.

**Cause.** A coordinator counts a verdict when the ledger answers that its save was the first. It gives a save up after 5 s, and the entry can be committed later. The repeat is then not the first.

**Why it is open.** No fix was built. To look up each save that was given up would add reads just when the ledger is slowest, and could count one twice if the repeat went to another coordinator.
Replicas know what was saved, but do not decode outcomes. Only the metric is wrong, and its description says so.

**Test.** `lab/known/uncounted-verdicts.sh` is expected to fail.
