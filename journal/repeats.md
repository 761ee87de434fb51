# A duplicate stays out of the log, and a repeat needs no iterator

## The problem

In 0.8.0 two copies of a save that were on their way together both went into the log. The one goroutine that applies then opened a Pebble iterator for the second, and scanned a key for each tenant.
The leader did that twice more, to sort the request and to read the verdict for its reply. So a late second brought hedges, hedges filled the applier, and that kept saves late.
With 200 tenants on eight machines, the ledger then stayed at 40,000 to 70,000 a second in two runs of three, with the applier 80 to 90% busy.

## Joining a duplicate

| Design | Result |
|---|---|
| The duplicate waits for its original's entry, and takes its result | Not safe, on paper. A leader that has been replaced can still hear the late acknowledgements of that entry. It would return a verdict that its successor erased before the duplicate was sent. It also needs a rule for each way in which an original can be refused |
| Join when a request is sorted | Misses the moment that matters. A new leader takes requests before it has applied the last one's entries, so their repeats look new |
| **Leave it out when its entry is made, and let its request wait for that entry** | Built. It waits as long as before, and is then answered like any repeat. If its challenge has no verdict by then, it goes into the next entry |

So the leader's set of challenges on their way is only a hint, and no rule of safety rests on it. The log's format and the applier's decisions are unchanged.

The costs: a request whose duplicate's original was refused waits for a second entry, with its other saves. And at a light load a request of only duplicates makes an empty entry, of 9 bytes and a frame.

## Answering a repeat

| Design | Result |
|---|---|
| A cache of whole verdicts at the leader | Not built. A second of the peak is 77 MB, a new leader would have none, and each erasure and expiry would have to clear it |
| A 64-bit digest stands for the id | Tried as a patch. Two challenges with one digest would share a verdict |
| **Every replica keeps a ring of where its last verdicts are, with their whole ids** | Built. It takes 104 bytes for each, and has no pointers. The body is read from the log, and passes the same checks for packing, erasure and expiry as before, so nothing has to be cleared |

A quiet ledger frees the ring's old chunks. An older repeat, and any in the first moments after a start, still goes to the index.

## What each change gains

All on three cores of a machine that eight others were using, in turn. `BenchmarkRush`, in µs, three runs each:

| | The applier, for a duplicate that reaches the log | The leader, to sort and answer a repeat | The applier, for a first save |
|---|---|---|---|
| 4 tenants, before | 4.6, 4.7, 4.8 | 11.2, 11.3, 11.9 | 1.6, 1.6, 1.7 |
| With the ring | 0.7, 0.8, 0.7 | 3.0, 3.1, 2.9 | 1.6, 1.7, 1.5 |
| 200 tenants, before | 9.8, 8.8, 9.6 | 24.1, 21.3, 22.7 | 2.8, 2.6, 2.8 |
| With the ring | 0.7, 1.0, 0.7 | 3.2, 3.6, 2.9 | 2.8, 3.6, 2.5 |

The driver, with three replicas, 200 tenants and 12,000 saves a second. The join and the ring were only timed together here.

| | Before | With the join and the ring |
|---|---|---|
| The replicas' µs for a check that is sent once | 129, 135, 144 | 133, 145, 135 |
| The same, if each is sent twice | 164, 157, 161 | 153, 147, 150 |
| Of those duplicates, the share that were answered as repeats | 76%, 53%, 73% | 94%, 99%, 99% |
| The leader's bytes out for such a check, where one copy takes about 820 | 1,669; 1,337; 1,554 | 894, 904, 901 |

Most of that CPU is for entries, and not for saves. In one run each, a further first save cost the three replicas 21 µs, and a duplicate 12. At the leader alone a duplicate cost 11 µs against 9, since hedges come in small requests.

### The work for each tenant

The index had two keys for each tenant in an entry: its run, and its ids. Now all tenants share the key of ids, and the runs go into Pebble in the order of their keys.
`BenchmarkFirstSaves` with 200 tenants, in the applier's µs:

| | Three runs | Four more, on a busier machine |
|---|---|---|
| With the ring | 2.63, 2.60, 2.25 | 3.15, 2.80, 2.72, 2.92 |
| One key of ids | 2.27, 2.04, 2.02 | 2.74, 2.32, 2.76, 2.49 |
| And runs in order | 2.13, 1.87, 1.80 | 2.53, 2.56, 2.89, 2.96 |
| And the one lock, below | Not run | 2.89, 2.48, 2.82, 2.47 |

So the shared key gains about 13%, and the order's gain shows only in the first runs. In one profile each, the two cut Pebble's inserts, flushes and compactions from 2.1 µs a save to 1.1.
The index's layout is now 6. One of layout 5 is still read, so an upgrade does not make it again, but a return to 0.8.0 does.

### A wrong guess: the applier was not short of CPU

On eight machines, with the join and the ring, entries still waited 45 to 73 ms for an applier that was only 56 to 67% busy. The leader's host was taking half of its machine.
After each batch the applier queued for the node's turn, which was 55% busy, and then encoded the replies in it. It also took a lock twice for each save, against every connection's reader.
Now an applier with more to do leaves its results in a queue, and it takes that lock once for each entry.

Three replicas and the driver on three cores, which 40,000 saves a second overload, with 200 tenants and a quarter of the late saves repeated:

| | From a majority to applied, ms | From there to attested | A whole request |
|---|---|---|---|
| Before | 53, 37, 68 | 4, 5, 3 | 162, 147, 194 |
| The applier does not wait for the turn | 25, 27, 25 | 10, 8, 10 | 163, 149, 158 |
| And takes the lock once | 17, 28, 18 | 8, 10, 10 | 92, 168, 111 |

Checks missed varied too much there to rank them: from 3,373 to 173,895 in a million with both changes, and from 41,549 to 161,493 without.

## On eight machines

100,000 saves a second from 200 tenants, a quarter of the saves that were 100 ms late repeated, and the leader's zone paused for 8 s. One run each. The builds also differ in their links, so only the applier's columns are this work's alone.

| | Missed in a million | The applier is busy | Log bytes for a duplicate |
|---|---|---|---|
| Before | 79,016 | | |
| The join and the ring | 55,140 | About 40%, and up to 67% in a second | 0 |
| And one key of ids, with 52% of the first leader's machine taken | 268 | 38 to 47%, and up to 56% in a second | 0 |

## The limit, and what stands in the way

Each replica must hash a body and its link of the chain, which takes 0.6 µs for 700 bytes with the processor's SHA instructions, and sum it and file it, for perhaps 0.3 more. So the applier's limit is about 0.9 µs.
It takes 1.6 µs with 4 tenants and 1.8 to 2.9 with 200. On the virtual machines it takes about 4, which would still carry 250,000 a second.

A replica that led for part of that last run's profile spent its time so:

| | Share |
|---|---|
| The applier, of which hashing is a quarter, and so are Pebble's inserts | 19% |
| Sockets and TLS | 15% |
| Sorting requests, joining, and making and sending entries | 13% |
| Go's scheduler, looking for work | 11% |
| Writing and syncing the log | 9% |
| Pebble's flushes and compactions | 8% |

No one cost is left to cut. These were not built:

- **Hashing bodies on another core** would take a third off the applier. But replicas are ranked for the lead by their time to apply, and a leader has longer to hash ahead than a follower that is behind. Its work has not filled a core in any run since the join.
- **Runs that span entries** would remove the last key for each tenant, and perhaps 8% of a replica's CPU. Every reader would need an overlay in memory.
- **Requests that do not take the node's turn** while an entry waits for its pace. That turn is now as busy as the applier, at 42 to 47%, so it is the next thing to try.
- **A flat table in place of Go's maps** of recent challenges. Their cache misses are 6% of that profile.
