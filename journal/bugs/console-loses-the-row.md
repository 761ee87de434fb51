# Back loses the row, and hides that newer verdicts arrive

**Found by** the tester of the console, a model, in Chromium.

**How it shows.** At four verdicts a second, Back after a read of 15 s does not return to the row. After a shorter read it does, and nothing shows that newer rows arrive above.

**Cause.** Back read only the newest rows, and the list kept the reader's place in silence.

**Fix.** The opened row is read again by its time, and shown under a gap. A button says that newer verdicts are above, and leads there.

**Tests.** In `sdk/typescript/test`: "after Back, a list that is over 50 verdicts behind catches up" and "a reader of older rows is told of newer ones".
