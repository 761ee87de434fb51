# A search for servers in DE finds all that are outside

**Found by** an independent tester (a model) of the console.

**How it shows.** `flagged DE` also finds and counts flagged servers of other regions.

**Cause.** Each word is looked for anywhere in a row's text, and "outside" ends in "de".

**Fix.** A typed word must begin a word, and one that names a region finds only what is in it.

**Test.** "a search for flagged servers in DE" in `sdk/typescript/test/console-truth.test.ts`, in Chromium and Firefox.
