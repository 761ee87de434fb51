# Back shows an erased subject's verdict

**Found by** an independent tester (a model) of the console.

**How it shows.** A verdict is opened and left, and its subject is erased. Back shows the whole verdict, greyed out, for as long as refreshes fail.

**Cause.** `main.js` kept each view as it was left, and showed it before it had been read again.

**Fix.** Every step of the history gets a new view, which starts empty. Only the reader's place is kept. A page that the browser keeps whole is emptied when it is left. Back now waits for a call.

**Test.** "while refreshes fail, Back shows nothing of a subject that has been erased" in `sdk/typescript/test/console-truth.test.ts`, in Chromium and Firefox.
