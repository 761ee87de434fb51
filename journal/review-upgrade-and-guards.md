# A review of the cluster version, the guards and the changed checks

A tester (a model) that wrote none of it read every change since 8cff8e7d to a stored or wire format, to marks, clocks and numbers, and to CI.

## Found and fixed

| Fault | Cause | Fix |
|---|---|---|
| A coordinator with good clocks refused all checks | It told a queue from [slow clocks](slow-clocks.md#a-slow-majority) by the answers to roll calls. Only submissions make those, and a doubt refuses submissions | After any rise it calls every verifier itself, for four windows |
| An expiry on a late list took all of a tenant's new verdicts | [Numbers that jumped](jumping-numbers.md) while all clocks were ahead are above those that follow a restore | It ends at the last verdict from before it was made |
| CI passed on a small machine without two steps | They were skipped | They run, as before |
| The full link's test on real sockets had left the race detector | It had failed there once, beside other steps | It has four cores of its own, and passed 4 of 4 |
| A planted bug counted as caught if its test ran out of time, also in 0.5.1 | A timeout is a panic | It is no catch |
| The guide said that only `verify` needs upgrading | 0.5.1's `audit export` and its package `evidence` also stop at the first record of format 5 | The guide says so |

Time in doubt in 20 simulated minutes with no submissions, for 5 and for 40 verifiers:

| All beats are delayed by | Before | Calls only while rises are counted | Calls for four windows |
|---|---|---|---|
| A queue that grows by 11% of the time, and empties every 3 s | All but 2 s | 622 s, 0 | 0, 0 |
| 0.5%, every minute | All but 25 s | 0, 0 | 0, 0 |
| Up to 300 ms, drawn again every 300 ms | 41 s, 68 s | 4 s, 0 | 0, 0 |

The first try stopped calling as soon as the answers had explained a rise, and four unexplained ones could then follow.
Slow clocks are found as soon as before, but for 10% under 20 ms of jitter: 3.9 s in place of 3.3, in the worst of 20 seeds.

## What held

- **Going back, with real programs.** 0.5.1 checked and added to this release's backups, a survivor's too, and restored from its lists. It verified its statements, and counted on from its progress. That cluster then went forward and finished.
- **Two cold starts** of that cluster made the numbers jump twice. Whole exports, one verdict's export and an erasure worked across the jumps, and no node was named for losing its notes.
- **Formats**, by reading. Each is gated on version 2, or is a JSON field or a file that 0.5.1 ignores. A finding against no verifier is dropped by 0.5.1, and not passed on. The jump reads only replicated state.
- **Verifiers** cannot raise the version or make a node exit. Replicas do not listen to them, and no coordinator takes a version from a beat or a check-in.
- **Stepping aside** for a slow disk needs a ready peer whose own is quick. So all cannot do it, but for the 3 s that a dead peer's answer lasts.
- **The planted runner.** With each of 521 bugs replaced by a copy of its own lines, it reported none as caught.

## Limits, by reading

- Any replica's or coordinator's credentials that have heard of version 2 raise it with no census, since a restored ledger must be raised so. Those of a finished clone, used on the real cluster, would shut out its nodes of 0.5.1.
- Whole machines that go back to before the finish use numbers again, as at version 1.
- A late erasure, or an expiry that was itself made while all clocks were ahead, could still take later verdicts. That has [since been fixed](bugs/late-removal-after-clocks-ahead.md).
- While coordinators of both releases run, a new border can cost an agent of an old one a slot with no excuse. The new release records no pause for it.
