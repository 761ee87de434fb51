# The last outside check: the ledger, roll calls and mixed releases

> This ran on work that did not land. Its two fixes were taken over for 0.7.0. See [what was kept](refused-work.md).

By an independent tester, a model, who wrote none of them. No run lost a returned verdict, gave a challenge two, or confirmed a prover that was outside. Two faults were fixed, one outage is open, and one alarm is unexplained.

## The promises

| Part | The requirements and the manual promise | Checked by |
|---|---|---|
| Saving | A verdict is returned only once a quorum has it. A challenge has one. Reads are linearizable, and have all in order | Every run |
| A replica out | A majority resumes with no person once the coordinators prove that it has all. Otherwise nothing is answered, and `status` fails | `beside`, `zone`, `put-back` |
| Machines put back | A minority costs no verdict. If all replicas are, the ledger serves nothing until the newer disks return | `put-back*`, `machines` |
| Spares | One takes a dead replica's place after five minutes | `spare` |
| Roll calls | A report counts only if its verifier answers after the submission, also with UDP blocked or after a rest | `verifiers`, `udp`, `rest` |
| Notes beside the log | A crash or an old data folder loses nothing | `disks`, `rewind`, `rollback`, `full`. Lost unsynced writes only by reading |
| Hedges | Racing submissions have one verdict. An ask gives one challenge | Races in every run. The Go client only by reading |
| Credits | They only refuse asks | Only by reading the claims' path. No run was a rush |
| Mixed releases | Any order works, going back loses nothing, `finish` needs every node, and old clients go on | `swap`. The rig's own client speaks 0.5.1's API; that release's libraries were not run |

## Method

The code behind each promise was read first. Then a checker that imports nothing of the product ran real processes, with three coordinators and nine verifiers, at 60 or 100 checks a second (10 with a spare), and held every answer to the final log.
It is not in this repository. All nodes shared one kernel, so the rule for a coordinator on a replica's machine was not played.

Its rules predate 0.6.0, and changed in these ways. Only the tester has read the changes.

| Rule | Now | As strict? |
|---|---|---|
| A verdict names rule 2 | Rule 2 before `finish`, and 3 after | Yes |
| `verifiers_down` has figures if any report is valid | Unchanged for rule 2. Under rule 3, exactly when that rule gives them | It excuses what rule 3 withholds, and forbids figures there |
| Numbers jump only in a run with a force | Only across a force, a restore or a restart that can end the epoch | More causes, but only at their time |
| Extracts verify | With `--allow-incomplete` before `finish` | As before that flag |
| A pause counts from the signal | From when every thread has stopped | Yes, of a verifier that is frozen |

## Runs

| Faults | Challenges, on three replicas and five | Result |
|---|---|---|
| Kills, pauses, cuts, wiped and old folders | 8,584; 7,964 | Held |
| A majority returns, flapping, forces, rollbacks | 8,174; 4,126 | Held |
| Restarts beside absent replicas, machines put back | 5,397; 5,447 | Held. 30 resumptions took 0.6 to 2.4 s |
| Releases swapped amid crashes, and the leader killed around `finish` | 8,111; 7,212 | Held on three. On five, a newer `verify` refused the extracts from before `finish`, which have no manifest |
| Slow syncs, lost UDP, damage, new members, restores, keys | 6,106; 5,774 | Held on three. On five, one verifier counted that had been sent SIGSTOP under 1 ms before the submission. A first try hung, as the rig lacked `--survivor` |
| Full disks; on three, new signing keys too | 3,986; 3,245 | Held on five. On three, tokens differed after a new key, as intended, and one anchor was doubted |
| 41 verifiers, faults after a rest | 1,338 | Held |
| A spare | 4,780, then 3,532 | Failed by finding 2, after a try that timed out for the same cause. Then held: replaced after 316 s |
| No faults, at 300 a second | Four of about 9,700 | Held |
| Only a stalled worker hears of a commit | Six tries, before the fixes | One showed finding 3. One waited for the dead leader. None gave a wrong answer |
| Nine of these again, after both fixes | 34,708 | Held |

## Findings

1. **A worker's answer could leave under a mark that did not cover it. Fixed.** It carried the latest mark that the worker knew of. If a recovery gave up an entry that only a stalled worker had read, its coordinator's later mark let that verdict out, beside the challenge's real one.
   It now carries the worker's own mark, and the worker takes no replies from two logs. This was found by reading, and is shown only in unit tests.
2. **`replica status` sometimes listed a spare as a stuck voter. Fixed.** A new client took the members from whoever answered first.
3. **[Such a worker's mark stops the ledger](bugs/stalled-worker-stops-ledger.md). Open.**
4. **One CONFIRMED verdict had no anchor by the checker's count. Unexplained.** Its prover was inside. The record was not kept. The checker uses the published radius, which is rounded up to a metre, and that is the likely cause. Reading the judge showed no fault, and 10,323 more CONFIRMED verdicts raised no alarm.
   A second reader, a model, [reproduced this alarm as a fault of the checker](review-release-checks.md#the-doubted-anchor), and found none in the judge. But rounding would strike these runs only about one time in thirty, so the cause of that one alarm is not proven.
5. A spare's five minutes begin again whenever a look finds no leader. While other replicas restarted every few seconds, none came in 400 s. This was left.

## Outages that stay

No sound small cure was found for either.

- **A coordinator that had been away,** beside a dead replica, with all serving coordinators dead. If it served, and one running replica then died and the other was put back, the rest would prove their log whole without asking it.
- **`--without-witness`.** Every node in reach holds the same after a restart as after a rollback. The log's list of coordinators cannot excuse the dead one, since that list is rolled back too.
