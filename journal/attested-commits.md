# A verdict is returned only once a majority has noted its commit

## The problem

A force after a lost zone [set returned verdicts aside](bugs/lost-zone-loses-verdicts.md). Its survivors cannot tell these two cases apart, since their disks are the same in both:

1. B and the lost replica A committed X, and the lost coordinator returned it. C is far, and lacks it.
2. B led, and alone wrote X. A and C then committed Y in its place, and the lost coordinator returned Y. C has since come back on an old disk.

The first needs X to be kept, and the second forbids it. So something more must be on a surviving disk before a verdict is returned: either that X is committed, or that a later term has begun.

## Options

| Design | A check pays | Result |
|---|---|---|
| Commit the best log's tail | Nothing | Unsound, by case 2. With setting aside turned off, the simulation gives a second verdict within ten seeds |
| Each term is made known to witnesses before its first verdict, and a force keeps a tail if none knows a later term | Nothing, but each failover pays | Not built. See below |
| The same, with the second round trip as a fallback while witnesses are out of reach | Nothing, mostly | Unsound on paper. A term that uses the fallback leaves no witness, so case 2 returns |
| A follower takes its own copy and the leader's for a majority | One more sync | Only for three voters. Not built |
| **A majority notes the commit before the reply** | A round trip and a small sync | Built |

**Why not witnesses.** No replica can be one, since in case 2 both that knew of the term are lost or old. Coordinators alone will not do, since a cluster of two must serve with one. That leaves the verifiers, and four costs:

- Each failover would wait for a trip to most verifiers, which are all over the world, and a sync on each. A failover already takes about half of the second that a check has.
- The ledger could not fail over while most verifiers are out of reach, and a force would lose verdicts as before if it could not hear them.
- Reading them is not enough. A coordinator that is only cut off could finish telling them just after the force has read them, and then return Y. So the force must write to them too, and each side read back: a second consensus, with one liar.
- The set of verifiers is in the log whose end is in doubt.

## Choices within it

| Where the commit is noted | Result |
|---|---|
| In the next entry of the log | A quiet ledger would write two entries for each verdict. Not built |
| In `ledger-progress`, through the log's writer | Built first. The note waited behind the sync of later entries. With syncs of 100 ms the longest save took 401 ms, against 192 before. With logs that sync in 500 and 900 ms it took 2.7 s, where a test allows 2 |
| **In a file of its own, `ledger-commit`, with its own writer** | About 300 ms in the first case, and the second test passes |

- The leader asks each follower itself, and not through the chain, so the second trip is never longer than the first.
- Only replies wait. Entries are applied as before, so placement, catching up and backups see no change.
- Changes to the catalog do not wait, since a force applies those even if it cannot confirm them.
- A quiet leader asks every voter, so a lone survivor usually has the note too, and its restore sets nothing aside.

## The cost

A save takes one more round trip to the nearest majority, and one sync of a few bytes. It takes no more work for each verdict: an entry costs each follower two small messages and at most one such sync, and there are about 250 entries a second at any high load.
Twice as many saves are in flight on a long route. A sole voter pays nothing.

`regionlab herd --no-faults --seconds 30` at 100,000 saves a second, with five replicas in zones, on 32 cores. Three runs each, in turn, of the commits before and after:

| | Before | After |
|---|---|---|
| A save's typical wait, ms | 83, 77, 76 | 88, 89, 88 |
| Its p99, ms | 131, 104, 103 | 117, 115, 115 |
| The replicas' CPU for each save, µs | 86.2, 65.6, 61.9 | 69.9, 70.8, 66.0 |
| Checks missed | 0 | 0 |
| Time that the host took | 2%, 0, 0 | 0 |

So it costs about 12 ms there, and perhaps 7% of the replicas' CPU. A majority that spans a continent pays that longer trip twice.

It begins with cluster version 5. Until `upgrade finish`, a force can lose what it could in 0.8.0.

A force still asks for the coordinators, or for `--without-coordinator`, when its logs have verdicts in doubt. It cannot know that its disks are all good, and if one is not, a mark can still save a verdict.

## Vouchers

**They were built and then deleted,** since they [stopped reads beside a full disk](bugs/vouchers-stop-reads.md). Commit 86260032 has them, in `consensus/voucher.go` and `vouched_reads.go`.

The second round trip was 15 ms beside a majority's 21. It was spent on telling the far follower what it could have known: once the leader and its neighbour have written an entry, that follower's own write commits it.

| Option | |
|---|---|
| The note rides on the sync of later entries | Built first, and slower. See above |
| Followers acknowledge to each other too | It would also help a leader that is alone in its zone. Every follower would then count and forget acknowledgements as a leader does. Not built |
| Only the nearest majority is asked for notes | It saves two small syncs of five, and no time. A follower's failure would then cost a tick. Not built |
| **The leader names those who have the entry, to the follower that would complete the majority** | Built, and deleted. The request for a note went out earlier, so there were no more messages or syncs |

What a note means is as before: that the entry is committed. So the argument about forces is unchanged. What is new is who counts, and `voucher.go` had the argument for that.
The first draft named no runs. On paper it then noted an entry that was never committed: the neighbour and the leader lose their disks while the voucher is on its way, and the rest elect without the entry.
The second draft gave stale reads in 11 seeds of the simulation: a follower that had lost its leader applied an entry that the leader had yet to commit. So a read waited for all that its leader had vouched for.
The third then stopped reads while the followers' disks were full or hung, which two tests showed. So a leader withdrew its vouchers once commits had stalled for 250 ms.
But if a follower was lost before it had answered that, and no majority could write, reads waited until one could.

With three replicas no second trip was left. With five, what was left was the trip to the nearest follower. So a leader with no neighbour in its zone gained little.

On eight machines at 100,000 saves a second, a good second's wait for the notes fell from 12 or 13 ms to 3 or 4. That is with two branches in place of the chain, where the leader's neighbour is asked directly.
With a zone away it was 3 ms under a leader with a neighbour, and 20 ms as before under one without. The replicas' CPU was not measured apart.
