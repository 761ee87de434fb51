# An erasure took verdicts under a hold or a least age

**Found by** a tester (a model), on the real programs, while trying the fix for [an erased place that returns](erased-place-returns.md). No release had it.

**How it showed.** A subject was being checked with `previous` during its erasure. A hold or a least age was then confirmed. The slow request, its repeat or a new request redacted 30 to 200 protected verdicts, many of them asked for after the erasure.

**Cause.** After its commit, a request made further erasures of verdicts that had an erased origin. Those checked no hold and no least age. Each was dated at its own time, so the next took every later verdict with any origin.

**Fix.** The further erasures are deleted. A request makes one erasure, in the transaction that checks the holds and the least age, and its answer describes all that it erased.

**Not taken.** Guarding the further erasures. They would still redact verdicts above the answer's `up_to`, and a repeat would still change the log.

**Elsewhere.** `Redo` is the only other maker of erasures in a coordinator. It repeats a listed erasure with the same bounds.

**Cost.** None now. A verdict that is saved while an erasure is being made is covered by that one erasure, through [a pause at the leader](erased-place-returns.md).

**Test.** `TestARequestErasesNothingAfterItsErasureIsSaved`.
