# The outside check, for 0.4.0

The [outside check](promises.md) knew nothing of the stream, decisions, feeders, twins or the way back. Its new rules were written from the user docs.

| Need | Chosen | Not chosen |
|---|---|---|
| The stream | Each single ask or submission goes on a stream or as a request by the toss of a coin, in every scenario | A scenario of its own would miss the other scenarios' faults |
| When a revocation was saved | The first verdict in a log that discards a report as `revoked` | The head after the command. Reads were held back for 5 s on a busy machine, so that run tested nothing. |
| Long and lossy links | The relay delays packets, and holds a connection for 200 ms for a loss | It hides TCP's windows, so the run on separate machines has real ones |

On 0.3.0, `revoke` finds 26 verdicts that rest on a revoked verifier, and `twin` finds 744 answers that differ from the log. The first `twin` found none there, since its copy never took part.

## What it found on one machine

**A rush after a stall stopped all verdicts for over 20 s**, in `rush`, on links of 1 MB/s. Without compression such a link saves about 800 verdicts a second at best, where 0.3.0 saved 1,100.

| Cause | Change |
|---|---|
| Behind a backlog of 5 s each request was given up as it was sent. That opened the window, and the link filled with saves that nobody awaited. | A request is awaited for at least 2 s, and a save whose life is over is not sent |
| The budget was lifted as soon as the stall's backlog had gone | After a stall it stays until it refuses nothing |
| Readings came half a second apart, so the wait was long before it had been seen to grow, and was taken for a longer route. 11,000 checks were admitted in 3 s. | A load of three times what is served is refused at its first long wait. At 1.25 times, `TestAPauseIsAbsorbed` fails. |

Those changes cut the admitted checks to under 4,000, and **did not make the drill pass**. A coordinator that starts in the rush has no budget, repeats at
other coordinators cost the link again, and the lead moves. On links of 3 MB/s the drill passed both before and after them. The drill keeps 1 MB/s.
It then passed three times of three with [a bound on open work](performance-0.4.0.md#earlier-a-rush-on-a-thin-link). It has three replicas.

**`take-archive` could claim the archive for the history that a force had just ended**, and report success. It read the history from the leader's status,
and the lead had passed to an emptied replica that was still applying older entries. It now waits until the leader has applied the log up to the present.

## On twelve machines

The check was run twice, with the same rules and the same sequence of steps. Each run had five replicas, three coordinators, an archive, erasures and watched servers.
**The first run broke four rules on overload, all in the rush. In the second, after the product had been changed, every rule held.** Neither had a wrong, second or wrongly lost verdict.

| | First run | Second run |
|---|---|---|
| Commit | ffe74a4 | 837d3d9 |
| Length of the record | 7.5 min | 6.5 min |
| Challenges | 49,699 | 53,749 |
| Faults | 198 | 182 |
| Verdicts that came on streams | 21,860 | 18,084 |
| Reports that had to be void, and were | 2,688 | 2,098 |
| Largest offset from the recorder's clock, for which the faults' times were corrected | 70 ms | 52 ms |
| Verdicts a second in the rush, at the median and at worst | 0 and 0 | 997 and 907 |
| New terms in the steady part of the rush | 3 | 0 |

Both runs played these parts.

| Part | What was done |
|---|---|
| Releases | The upgrade from 0.3.0, the way back with a copy of the archive, and the upgrade again |
| Followers | Each was frozen in turn. They were cut from each other, and two from the leader. |
| Links | Partitions, one of them one way. A round trip of 120 ms with 30 ms of jitter and 1% loss, and then 2% more loss and reordering. |
| Power | The leader, a follower, all replicas twice, and all coordinators. In each run, all 12 logs that lost power ended in prepared zeros. |
| Runbooks | Choosing the leader, a force, replicas that are shut out, a rollback, full disks, a restore from a survivor, replacing replicas, and `recover` |
| Overload | A rush after a stall, with each replica's link capped at 16 Mbit/s |

Wrong clocks, twins and the revocation of a verifier were not played there. ba93ab5 and 20e86d7 changed admission after the second run.

### The rush with five replicas

The first run's rush collapsed, so it was repeated alone. In this table, 0.4.0 is the code of the first run.

| Release and packet size | Verdicts in each steady second | Changes of leader after the stall's own |
|---|---|---|
| 0.4.0, 60,000 bytes | 0, 0, 0, 0, 0, 0, 0, 36, 129, 12 | 5, until the cap was lifted |
| 0.3.0, 60,000 bytes | 963 at the median, and 764 at worst | 0 |
| 0.4.0, 1,500 bytes | 532, 754, 20, 0, 0, 107, 325, 850, 761, 179 | 3 |
| 0.4.0 that never spreads a link, 1,500 bytes | 51, 150, 273, 31, 47, 60, 143, 468, 745, 560 | 2 |
| 0.3.0, 1,500 bytes | 743 at the median, and 572 at worst | 0 |

Each row is one run, and the first had a longer log than the others. The other tenant lost its share in every run of 0.4.0. In the first, nobody was served 2 s after the rush,
and `replica lead l1` failed for 10 s after the cap had gone. 0.3.0 refuses the asks that have `near_km`, so its shares were not judged.

The leader of 0.3.0 sent its four followers about 0.9 MB/s in all, and resent 1 to 2%. That of 0.4.0 filled its link of 2 MB/s, and resent 12%, or up to 60% with the large packets.
One went on sending 1.7 MB/s for three seconds after it had lost the lead. Twice a leader handed over because its own queue made it look 120 ms slower than its peers.

The drill `rush` fails in the same way on one machine if it is given five replicas, where 0.3.0 keeps 515 verdicts a second. Those runs had a load of 90 to 250 on 32 cores.
It still failed without spreading, without feeders, with the feeders' rate held down, and with a leader that never takes over from a feeder. So none of those is the only cause.

The guess then was that admission allowed more open work than such a link carries. That was at most a part of it: a follower hears nothing of its leader while a message is arriving, so large messages caused one election after another.
These changes came between the runs, and their gains on separate machines were not measured apart.

| Commit | Change |
|---|---|
| 7db7105 | Refusing begins by one test of a rush, which counts what the ledger carries for other coordinators |
| 92693b7 | A message of entries is limited to 16 KiB and a first window to the same, where they had 256 and 64. A leader's own queue no longer moves the lead. |
| e13da4a | A follower catches up only as fast as its feeder's link has room |
| 837d3d9 | The least budget is halved |

In the second run 44,234 asks of the rush were told `overloaded`, and a verdict took 448 ms at p99. The other tenant kept its share, and the service was normal 2 s after the rush. Two things are left.

- **The lead moved once, 5.5 s after that rush**, while the links were still capped. No rule covers that time. The leader logged no hand-over, and the cause is not known.
- **On links half as wide, five replicas still leave a queue standing.** In one run of the drill `rush` with five replicas, on one machine at 20e86d7, verdicts went on at 355 a second, and 256 at worst, with no election.
  But a tenth of them took over 1,727 ms, where the limit is 750. The machine's load rose to 48 on 32 cores. With its usual three replicas the drill passed there, at 568 a second.

## What the check had wrong

- It had begun to import the product's checksum, to find the end of a log among zeros. It has its own again. The other two changes to it, for a slot's signed deadline and the upgrade's order, follow the docs and excuse nothing.
- `survivor` took what an earlier restore had set aside for new, and so expected `restore` to need `--accept-loss`. Once that was put right, nothing looked at the earlier ones again.
  The ledger must now still list them after each restore. A survivor's restore may still ask for `--accept-loss` when it has nothing new to set aside, since repeats count as unconfirmed.
- After going back, 0.3.0 was asked to verify an extract that 0.4.0 had written.
- `future` once had a coordinator confirm nobody for 10 s, at a load of about 300 on 32 cores, while all three discarded most reports. It passed at a load of about 100.

## Excuses

| | |
|---|---|
| Added | While 0.3.0 runs, an ask with `near_km` may get `bad_request` |
| Added | After going back, a token of 0.4.0 may get `bad_token`, in a submission or an ask for a second look |
| Narrowed | In a second look, `bad_token` was excused for 33 s after 0.3.0 began to run or the cluster was recovered. It is now excused only where a submission of the same token is. |
| Narrowed | A device's doubt could come 0.16 km early or late. It may now only come early. |
| Narrowed | On separate machines, any challenge could expire early. Now one may only around a force, a restore, the death of most replicas, or either end of a `behind` or `wrong` line. |
| Removed | A revoked verifier could count for 5 s |
| Removed | The previous release could refuse second looks, and was not held to one verdict in a slot |

A second reading compared three of the excuses with the docs.

- **A `behind` or `wrong` line counts as two steps of the clocks.** This is sound, since an epoch ends when most clocks are over 2 s from the ledger's time, and the drill of wrong clocks excuses the same two instants.
  The line does not give the step's size, so it must not be written for a smaller one. No line says that only the replicas' clocks were ahead, so such a run would fail wrongly. Neither run had any such line.
- **A survivor's restore may ask for `--accept-loss`.** This hides no lost verdict, since every returned one must still be in the log. The flag must be asked for when something new is set aside, and never for a backup that a leader confirmed.
  A needless request after a survivor's backup would go unnoticed. On separate machines either answer is accepted, and the second run's restore asked for the flag and set 18 verdicts aside.
- **The death of most replicas excuses an early expiry.** This is wider than the docs, by which an epoch ends only when no replica has kept running. It has not been narrowed.

## The simulation's excuses

a0b9aa6 and f54f80c loosened two checks, and 3609e1b narrowed both before 0.3.0.

- **A shut-out replica** is excused only if it applied an entry of an earlier history that the ledger lacks. Such a replica must be shut out, so the older check was wrong, and nothing is lost.
- **A replaced ledger** was still excused from second verdicts once any one of its disks had gone back, which a ledger of three must survive. It is now excused only when half of its voters' disks have,
  or while a replica replays its log at a start. That is looser than before a0b9aa6 only for those two cases, and the docs promise nothing in the first. 1,000 seeds of each layout pass.

## The last run on one machine

Two of its scenarios failed.

- **`disks`: with every disk full, reads timed out for 30 s.** Repeats waited behind saves that were being refused, coordinators reported them as late, and reads gave way to them. It ended when the open challenges had expired.
  The cause was inferred from those times and the code. A leader with a full disk now ignores how late saves are.
- **`mixed`: a server had 23 verdicts in 22 slots.** Every replica had been killed within one slot, and the new epoch gave that slot a second id, as it has since 0.3.0. The id must depend on the epoch, or a restored ledger could give it two verdicts.
  So the rule was wrong. It now allows one more for two challenges of the same date with an epoch's end between their asks. A host that withholds an unlucky answer just then gets a second try, once.
