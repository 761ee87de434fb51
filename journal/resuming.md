# Resuming beside a lost zone

## The problem

Beside a lost zone, checks should resume within 3 s of a restart or a power cut. `.ci/zone` showed [up to 4.1 s](suspended-voters.md#results), though the replicas had a leader after 0.35 s.

The script's own times were poor. Its prover in Python took 0.2 to 0.6 s, it tried again only every 0.2 s, and its clock began after the nodes had been started.
It now counts from before the first start, tries every 20 ms, and proves with `regioncheck prove`. A check with no fault takes about 0.1 s of that, and nothing is subtracted.

## Where the time went

These are from the logs of one power cut each, with three replicas, and with a coordinator and one of five verifiers silent. The coordinator had a few more lines of logging.

| Seconds after the start | Before | Now | What it waited for |
|---|---|---|---|
| The replicas have opened their folders | 0.12 | 0.11 | |
| One leads | 0.45 | 0.47 | The election, within the next wait |
| The coordinator has read the catalog, and listens | 1.14 | 1.12 | The replicas' second for marks |
| The last live verifier has answered | 1.31 | 1.23 | Its next dial, within 0.2 s |
| The coordinator asks its peers about the time that it missed | 2.31 | 1.34 | Before, a second for the dead verifier |
| It has learnt | 3.34 | 2.37 | A second for the dead coordinator |
| It serves | 3.38 | 2.40 | |
| A verdict is returned | 3.49 | 2.60 | |

The guess had been that verifiers took a second to dial again. They take 0.2 s, and the third second was the dead coordinator's.

After one replica's restart, the coordinator has had an absence. It asks for witnesses as soon as it hears a leader, and waits 2 s for the dead verifier, or 1 s for the dead coordinator if every verifier answers.

## What changed

**A start asks its peers while it waits for silent verifiers.** It asks 100 ms after the latest verifier has answered, and again if another comes. Each verifier and each peer still has its whole second,
and the question still follows every gap that it is about. It is the one that was always put when no verifier was dead. A peer that comes into reach only in the second after that is no longer heard, as it never was with a whole fleet.
This gains 0.9 to 1.1 s by itself.
Its first form noted a peer that had let an early question time out, so with verifiers that came at 0.7 and 1.4 s the last question waited only 100 ms. A second reader (a model) showed that.
An early question that has been put again now notes nothing. Fake time had hidden it, since a question that ended exactly at its deadline did not count as timed out.

**A second absence cuts short the question about the first.** That question could not end the hold, which needs one that began after the last absence. So two absences in a row cost up to 4 s, and now cost 2 s from the end of the second.
This was found by reading, and shown in fake time. It would explain the one restart that took 4.1 s, but no later run on real processes repeated that, so none shows a gain.

## Results

Seconds to a verdict, in three runs each. Old and new ran side by side on five cores, on a machine with a load of 130 to 160. The single restarts are a range over every replica that was left.

| Lost with the zone | Replicas | One restarts, before | Now | Power cut, before | Now |
|---|---|---|---|---|---|
| No verifier | 3 | 1.06 to 1.16 | 1.02 to 1.12 | 2.43, 2.41, 2.36 | 2.47, 2.43, 2.41 |
| No verifier | 5 | 1.03 to 1.43 | 1.01 to 1.19 | 2.47, 2.33, 2.37 | 2.53, 2.40, 2.38 |
| One of five | 3 | 2.04 to 2.17 | 2.04 to 2.24 | 3.44, 3.49, 3.55 | 2.48, 2.55, 2.57 |
| One of five | 5 | 2.04 to 2.42 | 2.04 to 2.24 | 3.47, 3.39, 3.47 | 2.53, 2.54, 2.59 |
| One of five, and a replica stays down for 0.9 s | 3 | 1.17 to 2.35 | 1.17 to 2.48 | 3.42, 3.40, 3.32 | 2.55, 2.46, 2.48 |
| One of five, and the other verifiers run through a power cut of 5 s | 3 | | | 3.74, 4.09, 3.96 | 2.80, 3.00, 2.86 |

In the last row the verifiers have slowed to a dial every 0.4 to 0.8 s, so the worst case is about 3.2 s. Every run was on loopback with a short log. Distance and the reading of a long log add their own time.

### At e35ab547

`.ci/zone` ran three times in each setting, on four cores of a machine with a load of 75 to 100, whose host took under 0.1%. The zone had the leader, a coordinator and one of five verifiers. No run lost a returned verdict.
Its power cut kills the processes, so the kernel keeps what they had not synced.

| Replicas | The zone | One restarts | Power cut |
|---|---|---|---|
| 3 | Silent | 2.06 to 2.18 | 2.50, 2.55, 2.55 |
| 5 | Silent | 2.02 to 2.22 | 2.51, 2.50, 2.54 |
| 3 | Killed | 2.04 to 2.21, and in one run **3.14** and 2.64 | 2.41, 2.34, 2.39 |
| 5 | Killed | 2.03 to 2.22 | 2.44, 2.58, 2.43 |

So 1 restart of 42 missed the 3 s. Its logs were not kept, and the cause is not known. Ten more runs of that setting, made to trace it, took 2.03 to 2.20 s and 2.37 to 2.44 s.

## Waits that stay

These options were reasoned about, and not built.

| Wait | Option | Why not |
|---|---|---|
| The replicas' second for marks | End it when every coordinator has told its marks | One of them is dead, and looks like [one that is slow to connect](bugs/rollback-race.md) |
| The same | Hear the verifiers meanwhile | Until it has read the catalog, a coordinator knows neither whom to expect nor that it needs a witness. It would accept one whose marks it cannot check |
| A verifier's next dial | Open the port early, and accept later | While the ledger is down, peers' questions would hang for a second where they are now refused at once |
| The same | Dial faster | A thousand verifiers already dial a dead coordinator 1,700 times a second |
| The second for a dead coordinator | Wait only 100 ms if it let the start's first question time out | A peer that comes into reach with the verifiers would lose most of its time |
| 2 s for a dead verifier after an absence | Skip one that was down before the absence | It may have been behind a cut with the other coordinator, and have the only copy of that one's marks |
