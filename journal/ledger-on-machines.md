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
