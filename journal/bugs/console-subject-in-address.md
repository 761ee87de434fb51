# Back puts another user's search in the address

**Found by** an independent tester (a model) of the console. **Open.**

**How it shows.** After a sign-out and another's sign-in in the same tab, Back leads to an address with the subject of the first user's search.

**Cause.** Earlier steps in the history are emptied only while nobody is signed in.

**Test.** A test in `sdk/typescript/test/console-known.test.ts` is expected to fail.
