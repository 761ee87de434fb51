# In Firefox, `abort(null)` made the prover's next call fail

**Found by** an independent tester (a model) of the clients.

**How it showed.** After a call was aborted with the reason `null`, the next one rejected with `bad_challenge`.

**Cause.** In Firefox the prover runs on the page's thread, so it throws the caller's own reason. The code that describes errors could not read `null`, and its failure stayed in the queue of calls.

**Fix.** It takes any value. That costs nothing.

**Test.** "a call that is aborted for no reason leaves the next one alone" in `sdk/typescript/test/page.test.ts`.
