# A submitted slot still counted as out

**Found by** an independent reviewer (a model) of the fixes to watched servers, by reading. No release had it.

**How it showed.** Only in a test. Above about 830 slots a second, a coordinator held a tenant's slots to the pace for unsubmitted challenges, though all were submitted. A refused slot is not scored.

**Cause.** A slot's challenge was counted in the slots' share, and its submission in the tenant's.

**Fix.** Both are counted in the slots' share. It cost nothing.

**Test.** `TestASubmittedSlotIsNoLongerOut`.
