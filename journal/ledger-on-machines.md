# The ledger's part of the herd, on eight machines

## The question

On one machine the driver plays a quarter of `herd`, and TCP meets no delay of its own. Does the ledger carry all 100,000 a second through the loss and return of the leader's zone, and what is its limit?
Five replicas and three machines for the load, with 8 cores each, are the fewest that can say.

The zones were really 10, 11 and 19 ms apart. The machines are virtual, and their traffic goes through tunnels. [The driver](../docs/lab/studies.md#the-ledger) read every verdict back in every run.

## First set: catching up outside Raft's turn

One run each, with 0.7.0's admission. Hosts took 20 to 35% of the time that four replicas' machines wanted, 60% of the fifth's, and up to 76% of a load machine's.

| | Missed in a million | Saved a second before the fault | Longest wait, ms | Caught up |
|---|---|---|---|---|
| 0.7.0 | 317,983 | 86,898 | 3,128 | Not in 30 s |
| c0e4e3d8 | 319,206 | 76,615 | 1,831 | Not in 30 s |
| c0e4e3d8, asked for 200,000 with no fault | 220,189 | 122,032 | 781 | |

- **The first limit was admission.** Nearly every miss was a refusal, while the p99 was under 500 ms and the leader used two cores of eight. The same machines saved more when they were asked for more.
- Pausing the leader's zone stopped saves for about 1.3 s.
- The returning replicas were fed by the most starved one, which the majority also needed. They stayed 670,000 saves behind for 20 s, and saves fell to 45,000 a second.

## Second set: with the new admission, and no stalls of BBR

One run each of ba3fdd14, on other machines. Hosts took 12 to 36% of the replicas' machines, and 49% of a load machine, so part of the gain is theirs.

| | Missed in a million | Before the fault | While the zone is away | After its return | Caught up |
|---|---|---|---|---|---|
| 100,000 a second | 27,310 | 0 | 141,005 | 0 | 22.4 s |
| 200,000 with no fault | 38,983 | 71,229, with 186,283 saved a second | | | |

Every miss of the first run was in the four seconds after the leader's zone was paused. Those saved 26,815, 78,953, 101,776 and 111,791, and the last two refused 75,728. The longest wait was 1,445 ms.

## Third set: the chain, a quicker failover, and a slow leader that hands over

d51c2012, on other machines again. Over the set, hosts took 32, 10, 11, 16 and 32% of the five replicas' machines.

| | Most that a host took | Missed in a million | Before the fault | While away | After | Longest wait, ms | Caught up | Most bytes out a save |
|---|---|---|---|---|---|---|---|---|
| 100,000 a second | 24% | **0** | 0 | 0 | 0 | 769 | Not in 30 s | 811 |
| The same | 48% | 86,579 | 242,261 | 27,651 | 66,595 | 1,672 | 26.1 s | 856 |
| 200,000 with no fault | 56% | 164,105 | 299,902, with 141,836 saved a second | | | 725 | | 875 |

In the second run the lead moved three times between the two replicas of one zone, before any fault.
