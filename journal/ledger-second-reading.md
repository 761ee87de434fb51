# A second reading of replication and admission

A tester (a model) read what changed from e260b199 to 31890ccd in `ledger`, `credit` and `admit`, and tried to break it. Code that only moved was compared with its earlier text.
It found no lost or second verdict, no undone erasure and no crash. It did find admitted checks that wait for many seconds.

## A quick rush beside slow provers

In admission's simulation the ledger takes 2,000 saves a second. One tenant asks for 5,000 with provers that take 10 to 15 s, and is given the whole ledger. From the 25th second a second tenant rushes.
The table has the first tenant's longest wait in 90 s, in seconds, with one seed.

| The second load | e260b199 | Before | Repeats uncounted | Everybody is cut | **Prompt tenants are cut,** and repeats uncounted |
|---|---|---|---|---|---|
| 5,000 prompt checks | 13.5 | 12.0 | 12.1 | 0.8 | 0.8 |
| 1,900, beside provers of 18 to 27 s | 15.0 | 16.6 | 16.6 | 0.8 | 0.9 |
| 5,000, on and off every 10 s, from the 15th | 7.9 | 7.2 | 7.6 | 0.7 | 0.8 |
| 6,000 that take about 1 s | 5.8 | 5.7 | 5.7 | 1.2 | **4.8** |
| One tenant with 1,500 prompt and 2,500 slow | 8.9 | 12.2 | 7.9 | 3.7 | **7.9** |

The budget was steered over the slow provers' delay, so it reached nothing only at a queue of 5 s. And their work came at the full rate for 10 s more, so nothing worked the queue off.
Prompt tenants are now cut from a queue of 200 ms while a forecast limits the others. The test of that waited at most 0.9 s on 20 seeds.
The cost is that a large prompt tenant gets next to nothing until what was promised has come, which takes as long as those provers do.

Cutting everybody mends more, but slow provers alone then got 91% of the ledger, and three tests failed. So the last two rows are a known issue.
In the fourth that tenant probably stops counting as prompt. In the fifth the slow challenges look abandoned, since a part of each second's has come back.

Repeats were counted as submissions. After one long queue the count of open challenges stood at -21,000, and the forecast was blind for many seconds. They are now taken back, which gains little by itself here.

A first guess was that drains would raise the floor step by step under a lasting overload. With provers of 0 to 2 s the wait did not grow in 90 s.

## Small faults, all fixed

- Each entry of a short append could expand to 64 MB, and decoding went on after a bad one. Only a replica can send one.
- Shared lookups could find an id with a newer iterator than the one for its verdict. No caller looks for a verdict that new.
- A leader that was left alone while saves were late would have gathered them for a tick from then on.

## What held

| Tried | Result |
|---|---|
| The short form | It exists only between replicas, so no stored byte, pack or backup has it. Fuzzing took 396,000 inputs, and 496,000 messages |
| `.ci/upgrade` | Passed once |
| The seeded simulations | 480 new seeds passed every `TestRandom`: 50000 to 50119, 80 each from 51000, 51100 and 51200, and 52000 to 52119. Only the last 120 ran on the final code |
| An erasure with the leader killed 0 to 60 ms into it, in fake time | Six runs each: with no archive, and with one followed by a force, by a restore of an earlier backup, or by restarts without the archive. Every erasure stood and was purged, and each backup went on |

Nothing was timed, and no real link was narrowed.
