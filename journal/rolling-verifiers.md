# Restarting 400 verifiers

> The last runs, and the change to their benchmark, are of work that did not land. See [what was kept](refused-work.md).

One at a time takes 3.6 hours, since each waits 30 s for its challenges to end. The manual's shortcut, one from each metro, was refused: it takes the only verifier of some metros. The mark is 15 minutes.

| Option | Result |
|---|---|
| The service works out the waves | Not built. It has every tenant's regions, but weighing the lab's 30 takes about 30 s, beside the checks. |
| Ask the service about ever smaller halves, with no plan | Not built. A question weighs only the 32 nearest regions, and one needed verifier would break its half down to single ones. It is kept as the fallback. |
| The command plans by first fit, on the regions that its key can read, and the service still judges each drain | Taken. |

On the planned fleet of 400 and the lab's 30 regions, planning took 29 s on three busy cores:

| Waves | Verifiers |
|---|---|
| Eight that cost no region over a tenth of its confirmed share | 80, 55, 62, 66, 80, 31, 6, 1 |
| Four whose verifiers each cost more even alone | 7, 5, 4, 2 |
| Left, since Colorado would confirm nobody | den-1 |

A wave has at most a fifth of the fleet, and of the verifiers that any region uses. That is a guess at the room that a peak leaves, and was not measured.

## With 400 real processes

`BenchmarkRollingThePlannedFleet` runs the command under 50 checks a second, on a map that is slowed tenfold.

| Machine | Result |
|---|---|
| Three shared cores | The coordinator, starved, did not weigh the fourth wave within 15 s, and the roll stopped with nothing drained. That weighing takes 1.2 s of CPU. 1,353 of 12,044 checks were missed. |
| 32 cores, shared with eight builds | **399 restarted in 539 s.** 879 of 26,659 checks had no verdict within a second. 126 of those were refusals, nearly all within 11 s, for a ledger that was not saving. The cause of the rest was not recorded. 96% of the provable were confirmed. |

So the time is met. That no check is missed is not shown: it needs a quiet machine.

## Does the roll itself cost checks?

Another engineer (a model) gave the benchmark a control: a minute of the same checks before the roll. One run had 28 verifiers and three states, on four shared cores, and restarted 25 in nine waves.

| | Checks | Missed | Provable that were confirmed |
|---|---|---|---|
| Before the roll | 3,000 | 0 | 98.8% |
| During it | 14,549 | 0 | 96.7% |

So at that size it costs none, and nothing was changed. That run has no wave of 80, nor the weighing of one beside the checks.
The slowed map may also take a check with far verifiers over a second by itself. The benchmark now counts those apart too, and prints where each other miss spent its time.

## Wrong guesses

- That a planned fleet can spare any one verifier. Nineteen cost some region over a tenth of its area. The first design left them all behind a flag, so no roll would have finished an upgrade.
  They must restart some day, and no smaller wave costs less. Now they go last, and only one whose loss ends a region's service is left to a person.
- That the command's exit code shows a restart. One that reaches the wrong machine also exits with 0. The roll waits to see another run of the process.
