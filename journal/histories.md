# Telling two histories apart

## The problem

Six recoveries that the docs called safe lost verdicts or gave second ones, each reproduced with real processes.
`internal/ledger/history_test.go` plays them.

| Case | Cause |
|---|---|
| One replica of three led alone | Its old log ended in a time with one voter, and nothing else said that the cluster had grown |
| A replica that returned after a force was let in, or won | The force used its terms and indexes again |
| A cut-off coordinator kept a lost catalog | The force used revisions again |
| Two bad bits on two replicas dropped verdicts | Damage was taken for a torn write |
| Coordinators followed the ledger that a restore had replaced | It had the higher term |
| A backup of a survivor lacked its last entry | A replica learns of a commit after the verdict is returned |

## Where the identity goes

| Option | Fault or cost |
|---|---|
| A new field beside every term, index and revision | Every comparison must remember it, and Raft's own cannot. A returner's log must be cut back behind the library's back |
| A new cluster id at a force, as at a restore | The returner must be emptied even in the usual case, where nothing was lost. The forced replicas must also agree on the id before they have a leader |
| **The high 42 bits of the term** | Built. No stored format changes. Raft's log matching and its votes do the right thing unaided, and two replicas that are forced at once need no agreement: the higher wins |

A counter would give two forces that know nothing of each other the same number, and a random one has no order. So a recovery
takes the time. Replicas do not rest on that order alone: they compare the last entry that each has committed, and a later
history stops an earlier one only once it has a leader. `TestReturnerFromAForceOnAFastClockStopsNobody` plays a clock a day ahead.

An earlier decision left no trace of a force in the log, to spare open challenges when nothing was lost. But nobody can know that
nothing was, and the price is small: challenges live 30 s, and an operator takes longer.

## The sole voter

A ledger of one replica must restart unaided, and its old disk looks the same. Only something outside the data folder can tell.
The credentials already remember that a founder has been used, so they now hold the members and the history too, written before
any later entry. A snapshot of the whole machine defeats that. It is then caught when it meets a peer or a client's mark.

## Damage

Giving up the log from the damage on is safe for one replica, and was what lost the verdicts when two did it. A replica now waits
for a copy, and peers serve frames from beyond their own damage. A bad last frame is the known ambiguous case. Treating each as
damage would stop the ledger after every power cut, so one that is cut short or has a sector of zeros counts as torn.

## What the simulation found

With one safeguard removed it finds each of the six within 150 seeds. With all in place, some thousands of runs found these.

| Symptom | Cause | Fix |
|---|---|---|
| Two leaders in one term | Empty replicas carried a restored ledger's term into the old cluster, which so entered the same history | An empty replica's term counts only in the cluster that it came from |
| A forced replica could never lead | Its log ended before the last change of members | The force is refused, and says to restore |
| Two replicas waited for each other | One whose force had not committed refused a returner that it could have outvoted | It refuses only a peer from a sibling history |
| An emptied replica shut itself out | A late refusal was meant for its earlier run | A refusal names the run |
| No leader with two voters | A learner had the longest log | It counts only if it may have been promoted, and a force can go without it |

A scripted test found that a returner from a fast clock made the working replicas believe in its later history, and step down.
They now believe only a replica that holds that history and has accepted their log.
