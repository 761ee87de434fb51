# After Back, the list of verdicts stops following

**Found by** an independent tester (a model) of the console. **Open.**

**How it shows.** If over 50 verdicts arrive while one is open, Back shows the old list in full colour for good. Only its footer and a button say that there may be newer ones.

**Cause.** Back restores the focus inside the list, so `addNewer` in `verdicts.js` takes it to be in use and leaves it.

**Test.** A test in `sdk/typescript/test/console-known.test.ts` is expected to fail.
