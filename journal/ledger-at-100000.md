# The ledger at 100,000 checks a second

**These are a model's trials of 0.7.0,** made with throwaway patches and an early form of the driver. No lever here is in the product unless a later section says so. \* marks an estimate.

## The problem

0.7.0 failed `herd`, and a run of the whole lab needed a hundred machines and did not say why. The trials played only the ledger's part: real replicas, clients, admission and TCP.
They ran on one crowded machine at a quarter of the rates and links, shown here scaled up, and at full size on eight VMs. They found four causes.

1. **Catching up fills the leader's Raft lock.** The leader reads old entries from disk inside it, only to strip them for a feeder. In all eight VM runs the zone's return took the lock
   from 35–40% busy to 67–69%, and verdicts fell to between 39,000 and 75,000 a second.
2. **The leader's link carries two copies of each save.** A cap of 1 Gbit/s reproduced `herd`'s figures, which made the link look like the cause. That guess was wrong:
   the VMs send 4.3 Gbit/s, and one carried 100,000 a second with no lever.
3. **On a full link one pair of followers falls seconds behind,** since the other pair completes the majority. Losing a zone then stops saves for 2 to 3 s.
4. **BBR stalls each connection for 200 ms every 10 s,** which admission sometimes takes for a rush.

One VM run was slow before any fault, with syncs of 15 to 40 ms. That was not traced. The trials also found that `TestRandomTwinsBesideAProof/5` lost a returned entry at seeds 1413 and 2762, of 2,800.

## The roofline

| Link | Ethernet bytes a save | Saves a second in 1 Gbit/s |
|---|---|---|
| Into the leader | 850 | 147,000 |
| Out of the leader | 1,690 | **74,000** |
| Out of a feeder | 811 | 154,000 |
| Out of the leader, with backup and packs | 3,100\* | 40,000\* |
| Into a follower that reads packs back | 1,330\* | 94,000\* |

| CPU, µs a save | Leader | Follower |
|---|---|---|
| At 100,000: one machine; VMs | 11.5; 28–34 | 6–8; 13–17 |
| Packing, index and backup add (at 16,000) | 14 | 7–10 |

| Stage or window | Size | Allows |
|---|---|---|
| Raft lock, the longest serial stage | 4 µs on VMs | 170,000\*; **about 58,000** while two catch up |
| Applying | 4 µs on VMs | 250,000\* |
| Client's window | 16–64 KiB, plus two round trips and 40 ms | Any rate |
| Socket | 16 KiB unsent, 4 MiB in flight | 290,000\* at 19 ms |
| Raft in flight | 16 MiB; 1,024 entries | 1,000,000\* |
| Entries in memory | 32 MiB | 0.44 s |
| Catching up | 21 MB/s extra | A loss of 12 s takes 43 s\* |

## Each lever

100,000 a second on 1 Gbit/s, with a zone lost for 12 s. Each figure is one run. Catching up was scaled down with the rest, which hid the first cause until the VMs showed it.

| Lever, alone | Saved | Missed in a million |
|---|---|---|
| None | 67,000 | 360,710; 346,687; 347,935 |
| Wider windows | 66,000 | 399,300 |
| `honours`: marks from memory | 67,000 | 362,951 |
| `noprobe`: renew BBR every 8 s | 70,000 | 327,354 |
| New admission | 67,000 | 341,161 |
| Records of 550 bytes (stand-ins) | 87,000 | 199,979 |
| `fanout`: coordinators send to all, appends have digests | 97,000–100,000 | 0; 32,852 |
| `chain`: each replica sends one copy | 100,000 | 0; 6,567; 0 |
| None, on 2 Gbit/s | 100,000 | 0; 0 |

With `stubs` the leader reads no old entries. At the full rate of bytes that took the lock from 55% busy to 28% during catching up. A `sticky` chain keeps its order whoever is late.

| `chain,sticky,noprobe` and new admission | Link busy | Missed in a million |
|---|---|---|
| 100,000, 700 bytes | 73% | 0; 198; 0; 0 |
| The same, with 0.7.0's admission | 73% | 0; 10,158 |
| 150,000, 550 bytes | 88% | 14,868; 23,036 |
| 150,000, 426 bytes | 72% | 0; 0; 213 |
| 150,000, 700 bytes, 1.5 Gbit/s | 71% | 3,607; 0 |

So 150,000 a second fit in 1 Gbit/s only with the chain, records near their floor of 426 bytes, and the archive on another link. No such codec exists. Links should stay under 75% busy.
The chain leaves Raft's log and acknowledgements alone. But a frozen first follower delayed saves for 236 ms, against 65, and a lagging tail makes a zone's loss long. It met the twins failure at 1 seed of 600.

| Failed, or not built | Why |
|---|---|
| `fanout` near a full link | A late copy is sent again, which doubles the bytes. 150,000 missed 175,116 |
| Reno | 10,000 a second when 0.1% of bursts are lost. BBR kept 100,000 |
| A chain that reorders late followers, or lets the leader feed them | Stalls of 8–10 s at 88%. `sticky` does neither |
| A client's window from pings | No gain |
| Followers pack nothing | Would save 10 µs\*, which is no limit |
| Sharding by tenant | One tenant is 60%, so at most 1.7 times\* |

## Admission

0.7.0's bank infers overload from waits. It copes with a leap in load, and not with a fall in capacity. The trial's bank counts the queue: open saves over the rate of service,
less the route that pings show. It grants that rate, corrected towards a queue of 60 ms. It has 175 lines in place of 380, and the client gains 24.

| Simulated: goodput of what fits, longest wait | 0.7.0 | New |
|---|---|---|
| Leap, capacity 120,000 | 100%, 0.04 s | 100%, 0.04 s |
| Leap, capacity 80,000 | 99%, 0.17 s | 100%, 0.17 s |
| Capacity falls to a third | 83%, 4.6 s | 100%, 1.4 s |
| To a tenth (`TestKnownAFall…`) | 75%, 11.2 s | 98%, 2.7 s |
| Route grows 180 ms in overload | 92%, 0.40 s | 97%, 0.34 s |
| Slow provers rush | 43 s | 43 s; **0.15 s** with a stated capacity |
| Slow provers that fit | 56% | 56%; **100%** with a stated capacity |

On real processes with the chain, a fall to a third waited 5.3 s before and 1.8 s after behind a deep buffer, and 6.1 and 5.2 s behind a shallow one.
The price: three simulated tests refused 1 to 8% while TCP opened or a route grew by 300 ms, the queue stood at 0.5 s behind a deep buffer, and claims change format.

## On eight machines

Five replicas and three load hosts had 8 cores each, in sites 10, 11 and 19 ms apart. The leader's zone was frozen from second 17 to 29. Hosts took up to 32% of a replica's
machine in the first set, and up to 58% in the second, so the second says little about the time before the return.

| Missed, %, in each run | Before the loss | While the zone is away | After its return |
|---|---|---|---|
| First set: 0.7.0 | 41, 3.7, 0 | 4.0, 9.3, 0.4 | **41, 63, 64** |
| The chain and new admission | 0, 0, 0 | 0.3, 1.2, 0 | **49, 36, 50** |
| Second set: 0.7.0 | 52 | 6.6 | **61** |
| `stubs` | 35, 35, 24 | 11, 42, 15 | 9.7, 0, 22 |
| `stubs`, `noprobe` and new admission | 66, 4.2, 30 | 17, 41, 67 | 5.8, 0, 37 |

With `stubs` the lock stayed about 35% busy through the return, in the run that was read closely. The chain was not tried with it. In that run two starved followers were 170,000 entries behind
when the zone was lost, and nothing was saved for over 3 s. In another the leader's host took 58% of its machine, and it kept the lead while two thirds of the checks were missed.

## The driver

`regionlab herd` ([how to use it](../docs/lab/studies.md#the-ledger)) replaces the step `rate` of `regionlab ledger`, which had no zones, faults or admission, and checked no answer. It differs from the trials' form:

| The trials | Now | Why |
|---|---|---|
| Replicas inside the driver's program | Any release's `regioncheck`, and one real coordinator to found the catalog | Two releases can take turns, with their real backup and index |
| Network namespaces and TUN devices, as root | The lab's proxies, or real machines | No root, and no second emulator. But on one machine TCP meets no loss, delay or cap of its own, so BBR and full links need real machines |
| Bytes counted in that network | The kernel's count for each socket | It works on real machines too. It leaves out headers, so add 6% or more to compare with the roofline |
| No answer was checked | Each is checked, and read back | |

A first run of 0.7.0, at 4,000 a second on three crowded cores, gave 1,800 bytes a save out of the leader and 851 out of a feeder, which is near the roofline's 1,690 and 811.

## What was built

| Cause | Decision | What it gains by itself |
|---|---|---|
| Catching up in the Raft lock | [Streams](streams.md) | At a quarter of the rate, a loss of 12 s is mended in 2.5 s, and nothing is missed |
| Two copies on the leader's link | [The chain](chain.md) | 830 bytes a save in place of 1,600. A link that carried 17,700 a second carries 24,900 |
| Slow replicas | [Slow leaders hand over](slow-leaders.md) | A slow disk costs 190 ms in place of 510. A starved leader misses none in place of most |
| The cost of each entry | [One entry in 4 ms](entry-pace.md) | Half the CPU at 4,500 a second under the driver, and an eighth less at 75,000 |

Together they raised the limit on one machine from 166,000 to 283,000 a second, by the medians. [The runs on eight machines](ledger-on-machines.md) have the loss and return of a zone at the full rate.
