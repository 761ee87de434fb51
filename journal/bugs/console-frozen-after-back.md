# After Back, the list of verdicts stops following

**Found by** an independent tester (a model) of the console.

**How it shows.** If over 50 verdicts arrive while one is open, Back shows the old list in full colour for good. Only its footer and a button say that there may be newer ones.

**Cause.** Back restores the focus inside the list, so `addNewer` in `verdicts.js` takes it to be in use and leaves it.

**Fix.** Back reads the list again from the newest verdict, and restores the focus only if its row is still there. That left other ways to stop it, so [the list now never stops](../console.md#a-list-that-stays-true).

**Test.** "after Back, a list that is over 50 verdicts behind catches up" in `sdk/typescript/test/console-truth.test.ts`, in Chromium and Firefox.
