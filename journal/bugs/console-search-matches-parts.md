# A search for servers in DE finds all that are outside

**Found by** an independent tester (a model) of the console. **Open.**

**How it shows.** `flagged DE` also finds and counts flagged servers of other regions.

**Cause.** Each word is looked for anywhere in a row's text, and "outside" ends in "de".

**Test.** A test in `sdk/typescript/test/console-known.test.ts` is expected to fail.
