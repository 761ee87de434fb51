# A second reading of a check's quicker path

A tester (a model) read the changes from e260b199 to 83ecd707 to signatures, records, picks, the verifier and the coordinator, apart from admission, and the pacing of a worker.
It found no false CONFIRMED, untrue figure, short round trip or second exchange for a pass. It found two faults, and both are fixed.

## Found

| Fault | How it showed | Fix |
|---|---|---|
| A worker under a CPU quota could be stopped until it passed for hung | With its parent alone paused for 25 s, a busy child ran up a debt and then stayed stopped for 17 s. The limit is 10 s. These were real processes, with a stated quota of one core and no cgroup | The debt lasts 0.5 s at most, and that stop took 71 ms. A child that somebody else continues is stopped again |
| A suspect's stand-ins outlasted the reason for them | Those chosen while the best anchor was down replaced later sets that had it. In 30 random fleets whose faults changed at each pick, 90 of 12,179 picks with a suspect lost over 5 points of their chance against a search, and 34 over 30. Before a46199ff's rule, 6 and 0 did | For another set they are reused only if they confirm as well. That is 6 and 0 again. The comparison takes 7 µs and a search 55, so it gives back some of that commit's gain, which was not counted again |

## Tried, with nothing found

| What | How |
|---|---|
| One sum for a batch's answers, shared signatures, and a second decision | 20,000 mixed cases from 300 seeds, with bad answers, flipped bits and swapped reports, each against its saved record alone. One seed is now `TestACaseInABatchGetsWhatItsSavedRecordGetsAlone`. Earlier tests already have points of small order and odd encodings, in sums of up to 900 |
| Spent passes | 10 million steps against a map, across the wrap of each counter |
| The generated JSON readers | 4.3 million edited bodies of all six types, of which they took 0.4 million, and 570,000 edited times. Each that they took was read as the library reads it |
| The picker's quicker comparison of two sets | It agreed with the old one in all of 29,879 |
| `cheaters`, with every answer carried | No cheater passed, and 3,505 verdicts were the same offline. Its waits say nothing, since other tests had the same three cores |
| The socket outside the epoll set | `regionlab verifier` at 6,000 and 18,600 exchanges a second had no short or wrong report |
| A paused child forgotten because its CPU clock fell | That clock never fell in 22 million readings of 300 processes |
| `cpu.Fit`, from idle to full | It went from 2 to 8 or more of 16 in 95 to 221 ms, in 9 steps on three crowded cores. A real coordinator with many cores was not tried |

One bad carried answer still costs the other carried checks of its batch a second sum, as designed. It changes none of their results.
