# The console blames the wrong part

**Found by** an independent tester (a model) of the console.

**How it shows.** When a hung coordinator resumes, the page blames the ledger. For a region that is not surrounded, it blames verifiers that are down.

**Cause.** The ledger was called down whenever the coordinator had not heard from it for 5 s, which is also so after its own pause. And every `no_coverage` was put down to verifiers out of service, though it mostly means that the listed ones could never confirm there.

**Fix.** The ledger is called down only if a new read fails, and a first 503 is tried again before its words are shown. The sentence for `no_coverage` names no outage.

**Test.** "a hung coordinator that resumes" and "blames no verifier" in `sdk/typescript/test/console-truth.test.ts`, in Chromium and Firefox, and `TestALedgerThatAnswersIsNotDownThoughItWasLongUnheard`. A real pause alone did not show the first fault, since the moment is short, so the test also gives two answers as if from that moment.
