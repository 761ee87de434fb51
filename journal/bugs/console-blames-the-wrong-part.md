# The console blames the wrong part

**Found by** an independent tester (a model) of the console. **Open.**

**How it shows.** When a hung coordinator resumes, the page blames the ledger. For a region that is not surrounded, it blames verifiers that are down.

**Cause.** Not looked into.

**Test.** None.
