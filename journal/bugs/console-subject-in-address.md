# Back puts another user's search in the address

**Found by** an independent tester (a model) of the console.

**How it shows.** After a sign-out and another's sign-in in the same tab, Back leads to an address with the subject of the first user's search.

**Cause.** Earlier steps in the history are emptied only while nobody is signed in.

**Fix.** Each step is marked with a random id of its sign-in, and its address is emptied when it is reached under any other.

**Test.** "after another's sign-in" in `sdk/typescript/test/console-truth.test.ts`, in Chromium and Firefox.
