# CI's time

`.ci/run` of 0.5.1 took 2,545 s on 32 quiet cores, and rare failures had two of four submissions refused.
[Fake time](fake-time.md) and [the rare failures](rare-failures.md) have their own files.

## Each step

"Before" is one run of 0.5.1's script with time stamps, with 32 cores for every step. "After" is the first whole run of the new one, with more tests.
Other work shared the machine in both, with load averages of 30 to 350, and some steps failed in both. So neither is a benchmark.

| Step | Before, s | After, s | On cores |
|---|---|---|---|
| Installing, compiling, lint, cross, arm64, simulations and purges | Within other steps, or beside them | 135 | all |
| `make test` | 322 | 395 | 5 |
| `make test-api` | 44 | 28 | 2 |
| Planted bugs | 536 | 389 | 6 |
| Race detector | 398 | 740 for the tests, and 47 for the cluster | 6 each |
| S3 server | 247 | 171 | 2 |
| TypeScript and the console | 495 | 570 | 4 |
| Real browsers | 127 | 127 | 6 |
| The lab's browsers | 21 | 22 | 4 |
| The console at scale | 70 | 79 | 26 |
| Libraries, Python, nginx | 37, 31, 22 | 64, 28, 23 | 2 each |
| Kernel stamps | 27 | 28 | 3 |
| Known issues | 123, for 21 cases | 114, for nine | 6 |
| Copies and liars | 58 | 69 | 4 |
| The upgrade | 118 | 111 | 3 |
| Promises | 671 | 944 | 15 |
| **All** | **2,703** | **1,158** | 32 |

On two cores, with a full build cache, `make test` passed in 479 s.

Most steps wait for timers, and take as long on four cores as on 32. So nearly all the gain is from running them side by side.
The promises are now the longest path: about 30 scenarios at three cores each, five at a time.

With nothing beside it, the new script took 1,065 s. Its longest steps were the promises (846 s), the race detector (616 s) and TypeScript (572 s).
In that run the drill `catalog` failed: it forces the ledger while a coordinator is cut off, which is now refused whenever a verdict happens to be in doubt. The drill now gives that coordinator up by name, as an operator must.

## What each change gains by itself

| Change | Before | After |
|---|---|---|
| One build for the planted bugs | 819 runs of `go test`, of which 450 compiled and linked. Go's cache grew by about 15 GB. | Nine builds, in 38 s and 690 CPU seconds |
| Fake time in `internal/ledger` | 100 s with eight tests at once on 32 cores | 23 s with six at once on six |
| A network for each test of `internal/released` | 225 s | 40 s |
| Lanes | Each step in turn | 1,158 s, where the steps add up to 4,524 |

## Planted bugs

| Option | Result |
|---|---|
| An overlay and a build for each bug | Each changes a low package, so all above it is compiled again. |
| Wrap the changed body in a closure inside the function | Not built. A parameter often has a package's name, as in `record record.Record`, so the closure cannot repeat the signature. |
| Copy the function with the bug, and have the original call the copy if a variable says so | Taken. 442 of 450 bugs fit, with no change to the lists' format. The other eight change a constant or a tag, and keep a build each. |

The switch is in the environment, so that the programs which a test starts have the bug too. One test cleared its children's environment, and its bug then survived. That fails the run, so it cannot go unseen.

Any panic used to count as a catch, and four bugs named no test. Now each names one, which must fail, or be running when the program panics.

What is left is waiting. A test that catches its bug by running out of patience takes 30 s to 2 min, unless it runs in fake time.

## Lanes

| Option | Why not |
|---|---|
| Fixed lanes with fixed cores | They need a second plan for small machines. A pool needs none: on two cores the steps run in turn. |
| All at once, with priorities | That was the old way for some steps. Verifiers count a stall as a fault, and a coordinator's worker yields to everything. At a load of 350, five scenarios failed because a worker needed over 5 s to enrol seven servers. |
| Fewer than three cores for a scenario | It would save about four minutes, and has not been shown to be safe. |

A step has its own network and process namespaces, so fixed ports cannot meet and nothing outlives it.

Wrong guesses:

- That namespaces keep everything apart. SeaweedFS also opens sockets in `/tmp`, named by its ports. Two servers in different networks took each other's calls, and reads ended in `unexpected EOF`. `.ci/archive` now picks free ports.
- That every step can do with a few cores. The console's 400 verifiers and 9,000 servers had not started after three minutes on four. That step gets 26. Like the kernel's stamps, which need three, it fails on a small machine.

Commit 8cff8e7d has the old script and the old runner of planted bugs.

## For 0.8.0

By 0.7.0 a whole run took 1,601 to 1,723 s on 32 cores, and two of eight submissions had been refused for a test that failed by chance. The aim was 1,200 s.
No table of those runs was kept. A run now leaves its table in `dist/ci/times.txt`, with the cores that each step kept busy, and `promises.log` ends with each scenario's time.

The first whole run was at 8c5cbc69, with an empty build cache and beside other work that kept the load above 100. It took 1,860 s, of which `race` took 1,578, `promises` 1,020, `sdk` 625, `planted` 417 and `test` 411.
The longest scenarios were `upgrade` (430 s), `mixed` (276) and `clocks` (246). It found three faults that their authors' own runs had not: two planted bugs had lost their tests, `archive` had not followed the new restore, and `stamps` failed every other run.

### The order

The options were weighed in a model of `steps.sh`, and **not in whole runs**. Its times are those above, raised by guess for the tests added since, and each is drawn 400 times between 0.75 and 1.3 times that.
They leave out about 200 s of compiling. For the old order the model gives 1,715 s with those, which fits the runs.

| Order of the steps that start clusters | Median, s | 9 in 10 within, s |
|---|---|---|
| That of 0.7.0 | 1,515 | 1,657 |
| Without `roll`, with `quiet`, `faults` and `zone`, and with scenarios that give back their cores | 1,426 | 1,636 |
| That, with 20 cores for the promises | 1,439 | 1,638 |
| That, with 16, so that `planted` starts at once. **Taken** | 1,266 | 1,361 |
| As the last, with the race detector's tests in two steps | 1,273 | 1,369 |

In the model `planted` was the longest path. It needs six cores, smaller steps took each that came free, and so it began only when a long step had ended.
Now the cores are booked nearly all the time: the steps' cores times their seconds, over 32, is about 1,270 s. **So no order reaches 1,200 s with the compiling. Expect about 1,450.**
What is left is to book fewer. The table's last column will show which steps that are no drills leave theirs idle.

Within the promises:

- Scenarios start strictly in turn, so one that waited for nine cores held up the rest. The wide ones now go first, and the short ones last. That list is from reading the drills' waits. To time them four at once on two cores failed: they starved.
- A scenario kept its cores while its record was judged, which took 36 of 284 s in `upgrade`, and 10 of 82 s in `rush`. One core judges nearly as fast: 40 s for the first. So it keeps only one.

Not tried: to let tests in fake time soak up the drills' idle cores at a low priority. A coordinator's worker has a low priority too, and [that has failed drills](#lanes).

### The rush

`rush` made its overload with links of 1 MB/s, so smaller saves would have eased it unnoticed. It now first makes 1,000 of its saves on free links, and counts the bytes between replicas, less those of a quiet time as long.

| Saves a second that the link is sized for | Link | Verdicts in the rush's median second |
|---|---|---|
| 1,500, a first guess | 1.66 MB/s | 1,041 |
| 900. **Taken**, since it gives the old link | 0.99 MB/s | 523 |

Each is one run. The two measured a save at 1,108 and 1,103 bytes. A run now also fails unless it asks for four times what is saved.

### Tests that failed by chance

In `internal/node`, a test in real time could meet a coordinator's retry-later at any call of the API. To repeat that answer in the rig's client would need a hook in the product's client, and would hide it from the tests that want it.
So 19 of those tests now run in fake time, where nothing stalls, with their assertions as they were. Each takes about a second or less, where it took 2 to 26.
Eleven in `make test` still start nodes in real time, since they use real sockets, proxies or processes.

`TestWhatIsFullEverywhereIsNotTriedElsewhere` moved too. Stopped for 0.2 s after every 20 ms, it failed 6 runs of 12 before, and none after.

The lab's scenarios and the full link on real sockets are now `make test-quiet`, which has a step and cores of its own.

### `make test` on two cores

The aim was ten minutes, by fake time. **It holds with a full build cache, and is missed with an empty one.** Each figure is one run, on two cores of a machine with a load of 30 to 170.

| | Build, s | Most tests, s | Quiet tests, s | All, s |
|---|---|---|---|---|
| 0.7.0, all compiled | | 387 | 112 | 499 |
| After these changes, all compiled. Two packages, of 23 s of processor, were run apart and are not counted. The quiet tests are from a run of their own | | 328 | 120 | 448 |
| After these changes, with an empty cache. Tests of `internal/node` failed from another cause, and waited two minutes | 134 | 554 | 117 | 805 |

The guess that the tests mostly wait was wrong. In the 387 s they used 708 s of processor, which is 91% of both cores. Most of the waiting is already in fake time, and the rest overlaps.

| Processor seconds at 0.7.0 | |
|---|---|
| `internal/ledger` | 171 |
| `cmd/regionlab` | 85 |
| `internal/cli` | 64 |
| `internal/node` | 60 |
| The next, `internal/ledger/consensus` | 26 |
| Compiling the programs, and then compiling and linking the tests | 244, and 420 |

A profile of 110 of the ledger's tests is flat. Its largest part is TLS handshakes, with 18%, and none of those tests took over 3.1 s.

| Option | Gain by itself | |
|---|---|---|
| `GOGC=400` for the tests' compiler | 420 to 338 s of processor | Taken. The tests and their nodes do not inherit it |
| Collect as seldom in a test in fake time | 5% and 13% in two tests | Taken |
| `GOMAXPROCS=1` in such a test | 14% and 26% in the same two | No: its goroutines would never run at once |
| No debug data | 48 s of 570 | No: `bin/` would lack it, or be compiled twice |
| Move more to `make test-long` | | No: that only hides the time |

**At the release it is missed with a full cache too.** On two cores of a machine with a load of 15 to 45, 14c89d71 took 783 s, in one run. The tests that this round added are the likely cause, and were not profiled.

With an empty cache, compiling alone takes about five minutes of two cores. So ten minutes would need the tests to compute 40% less.

### The race detector

By e260b199 a whole run took about 1,800 s, and `race` 1,722 of them. Each of the ledger's 313 tests was timed in a process of its own: together they compute for about 2,900 s, and they ran four at once beside two other packages.
They now have the step `race-ledger`. Beside other work with a load of 90, that took 1,016 s and the rest 1,139, and the whole run 1,939, because `race` had begun late. It now begins first.
Sharding was the first guess, and was not built: tests in fake time already have a process each.
