# An hour in the lab, and what the lab costs

The lab's engineer, a model, did this work. One aim was met: the history no longer has to fit in memory. **The other was missed.** One machine with 32 cores was to play
`three-sites` at 18,000 checks a second, and it is full at about 4,500.

## Checking as a stream

The first host held every check and verdict, and sorted every wait. At 66,000 checks its process reached 2 GB, and an hour has 65 million.

| Option | Why, or why not |
|---|---|
| Write all to disk, and check slices afterwards | The order of the log spans slices, and an erasure destroys evidence before it is read. |
| Each load host checks its own share | Each would read the whole log, and none could tell a verdict that nobody asked for. |
| Join the two streams in the log's order | A check that is submitted again at the end would hold up all behind it. |
| **Join by challenge, in any order** | Built. Only it was. |

Two rules span the run. Real-time order needs only the highest number returned before each moment, and the lowest submitted after it. Those are two staircases, which take events
in any order and stay exact. A repeated challenge is looked for among the 4 million before it, which is weaker than before only in runs that could not be checked before.
Every planted violation is now tried in three orders of feeding.

A run is still checked after its load, so that the lab's reads cost the nodes nothing. Only one with erasures is checked as it goes.

`go test ./lab/run/report -run - -bench AnHour -benchtime 1x` takes 64.8 million made-up checks, without evidence or tokens, through the checker and the figures in 451 s.
The live heap was 399 MB after ten minutes and 1,227 MB after sixty. So it is not flat: the staircases and each second's histograms add about 1 GB an hour.
In `three-sites --scale 0.3 --seconds 22`, three runs each in turn, the lab's most memory fell from 2.00, 2.03 and 1.87 GB to 0.91, 0.98 and 1.21.
No real hour had been played when this was written.

## Who is provable

I had guessed 200 µs for judging a prover on all 400 verifiers. It took 1,040 to 1,095, which is more than playing its check, and would have kept the first host behind for much of the hour.
The nearest dozen reports usually confirm, and a prover with no possible anchor never is. That takes 243 to 263 µs (`go test ./lab/load -run - -bench Provable`), and agreed on all of 24,000 provers on three maps.

## One machine

At 5,400 checks a second both labs collapsed with only about 26 of 32 cores in use. The lab's own sharing was a limit. Coordinators, replicas and the generator had filled their 11 cores, while
verifiers had some of their 15 idle, and the generator had been niced with the nodes. Three changes were timed together, with one build of the product:

- The others may use a quarter of the verifiers' cores.
- The generator keeps its priority where the lines have their own cores.
- Four processes of proxies, and not eight. Each wakes 10,000 times a second. The proxies' CPU below is mostly this change's.

| `three-sites --scale 0.25 --seconds 21`, in turn | Before | After |
|---|---|---|
| The cores' wait for their host, s | 54, 18, 12 | 72, 1, 6 |
| Verdicts a second, of 4,542 | 2,163, 4,194, 3,326 | 2,631, 4,460, 4,549 |
| Missed in a million | 723,654, 102,060, 206,123 | 614,803, 742, 481 |
| The generator's lateness at p99, ms | 698, 179, 297 | 184, 19, 18 |
| The proxies' cores | 2.98, 3.14, 3.41 | 2.48, 2.42, 2.42 |
| Their lateness at p99, ms | 7.2, 2.4, 2.4 | 18.7, 6.2, 1.2 |

The two good runs also had the quietest host, so the table overstates the gain. Even they had a p99 of 640 ms or more. In them a check cost the lab 2,000 µs: 330 for the generator, 540 for proxies and 1,140 for lines,
which spin. The product took 4,200. On 27 machines at 18,000 a second, the product alone used 39 cores, so no lab could fit that on 32. There the lab used 48, of which the lines had 26.

## What failed

76 verifiers at 240 checks a second on four cores, three runs each in turn:

| The proxies | CPU µs a check | Late at p50, ms |
|---|---|---|
| As they are | 1,499, 1,460, 1,514 | 0.08 |
| No second wait after a turn that had work | 1,491, 1,493, 1,561 | 0.09 |
| Turns of 250 µs, and not 100 | 1,251, 1,214, 1,143 | 0.16 to 0.19 |

Each was a change of a line or two, and neither was committed. Longer turns would free about 2% of a machine, and add over half a millisecond to every wait.
72% of the lines' and proxies' time is the kernel's, and the largest part is sending. No function of the lab's own stands out in the generator, which is mostly the real client.

## 200 tenants

At first every load host played every tenant, and 200 checks a second on four crowded cores ended in a storm of handshakes. Now tenants and hosts each get a stretch of the same order of subjects,
so 67 tenants on 14 hosts are at most 80 backends, and not 938. That run still collapsed, at half the rate. By the client's code of that hour, one slow call made it ping every coordinator
25 times a second. That was not confirmed on a quiet machine.

## Left

- A check visits 2.2 to 3.5 stations, and each gets the whole challenge and imitates the other verifiers.
- Load hosts let their heaps grow to 2 GB, and spend about 7% of their time on growing them.
