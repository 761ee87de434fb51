# Back shows an erased subject's verdict

**Found by** an independent tester (a model) of the console. **Open.**

**How it shows.** A verdict is opened and left, and its subject is erased. Back shows the whole verdict, greyed out, for as long as refreshes fail.

**Cause.** `main.js` keeps each view as it was left, and shows it before it has been read again.

**Test.** A test in `sdk/typescript/test/console-known.test.ts` is expected to fail.
