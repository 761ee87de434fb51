# Look-ups of packed verdicts nearly stop on starved cores

**How it showed.** With an archive and starved cores, repeated submissions of old challenges got retry-later for minutes.

**A cause.** A priority inversion. Packing and indexing give way to all other work every 64 verdicts, but did so while they held one of the spare cores' turns. A replica with under four cores has only one.
On a crowded core each yield costs a round of the scheduler, so a block of 3 ms held the turn for over 100 ms, and one look-up ran for each block. Only a ledger with an archive is indexed.

One store on one core beside four busy loops, in turn:

| Look-ups a second | Alone | Beside such work |
|---|---|---|
| Before | 139, 138 | 8, 6 |
| After | 142, 145 | 90, 89 |

**Fix.** A step does not give way while a read waits for a turn (`TestAStepDoesNotGiveWayWhileAReadWaitsForIt`).

**Not shown.** The first sighting left no record, and was not reproduced on a cluster, so this may not be its only cause. Starved cores also look like a queue on the link, which throttles replies to reads down to 64 KiB a second.
