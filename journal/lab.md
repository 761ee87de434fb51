# The lab's cluster, faults and checker

## Cutting a node off without root

A cut must be silence in both directions, for any kind of node, with no firewall and no hook in the product.

| Option | Why, or why not |
|---|---|
| Network namespaces and a firewall | Need root, or user namespaces, which many machines turn off. |
| A switch in the product's dialler | The product would know about emulation, and the lab would test code that nobody runs. |
| A proxy on each advertised port | Chosen. Every node has its own loopback address, so a proxy knows both ends of a connection. |

Only the proxy was built. It holds bytes and closes until the cut heals, since a reset would tell the peer what a real
partition does not. It costs a hop, so only the roles that a scenario can cut get one. On several machines an address names a
host and not a node, so `split` refuses a cut whose victim shares its host.

## One code path for one machine and many

Hosts must agree on a start, on who "the leader" is, and on when nodes may stop, and the lab may have no server that runs
commands. A fixed start time with each host choosing for itself would need agreed wall clocks, which fault tests step on
purpose, and two hosts could choose different victims. So the first host keeps a board of facts, and the others measure their
monotonic clocks against it. A run on one machine is that first host with the board in memory.

With 408 parts on loopback addresses, all were ready in 3.9 s, and the bound on clock skew was 1.4 ms. Trying failures
changed three things: the end is awaited from the start, so that parts stop when the first host does; hosts report in before
set-up, so that a missing one is named; and data folders are named by an id from the board, so that a restarted part finds its
data and a new try does not.

## What the checker may assume

A fault is recorded only once it is certainly in force (every thread stopped, or the process reaped) and until just before it
is lifted. Anything else would blame the product for the lab's own delay.

The first version multiplied its limits for noticing a pause or a death by the map's slowing. That was wrong: heartbeats and
the stall limit are not slowed, and at 10 times the rule for a dead verifier could hardly fire.

Checking 1.5 million checks takes 4 s, writing them 2 s, and the report on 1.2 million 1.1 s, on a busy 32-core machine
(`go test ./lab/history ./lab/report -run - -bench Whole`).

## What the first runs found

- A verifier on a slowed map took 30 s to stop after a pause, waiting out abandoned exchanges.
- The lab, not the product, was the first limit. One delay line fell seconds behind at 3,000 checks a second, while the
  product's share of the inflation stayed near 0.03 ms at p99. Keeping the two apart in the report showed that at once.
- Flight time counted verifiers that the prover had not waited for, which flattered waits over flight time by up to 30 ms. A
  negative minimum in the summary gave it away.
- `smoke` at its full 200 checks a second used 1.75 of two shared cores, and its test's confirmed share fell to 83% and once
  to 5%, with no promise broken. The test ran a quarter of that rate for a while. Once the link and the verifiers were
  cheaper, three runs on two shared cores confirmed 97, 95 and 92%, and it went back to the full rate.

## Random faults

    regionlab run short-faults --random-faults SEED --seconds 200 --replicas R --scale 2 --slow 5 --out DIR

Seeds 1 to 5 with three replicas and 11 to 15 with five came to 33 minutes, 761 faults and 402,180 checks. They ran two at a
time on four cores of a busy machine, at the lowest priority, which added stalls of its own. No rule was broken, and every
honest check that got a challenge got a verdict.

## The generator stalled at each garbage collection

On separate machines, at 4,500 checks a second for each load host, the generator stalled for 100 to 290 ms every few seconds
once a fault had passed. Its lateness was 32 to 57 ms at p99. In a trace on loopback the process allocated almost nothing
while the collector marked: each check runs on another goroutine, which must first help with the marking. So a stall lasts
about as long as the marking, and the remedy is to have less to mark.

| Cause | Change | Before | After |
|---|---|---|---|
| Players never ended, so a fault left thousands. Each collection shrank their stacks, and their next checks grew them again. | At most 128 wait for work. | 4,021 goroutines and 63 MB of stacks. Marking took 68 to 220 ms, and the first collection made 7,885 page faults. | About 360 and 7 to 11 MB. Marking took 34 to 43 ms, with 361 faults. |
| Checks that are submitted again at the end waited as objects. In `disks` that is a fifth of all. | They wait encoded, as ended checks do. | 112 to 126 ms of CPU for a collection | 12 to 27 ms |

The first row is from three forced collections on loopback, on 8 threads of a busy machine, at 600 checks a second after a burst
of 3,600. The second is from a process that held only 54,000 such checks. Stations keep no idle goroutines and no ended checks.
While a fault keeps thousands of checks open, their stacks must still be scanned.

Padding each player's stack, so that the collector never shrinks it, showed no gain, though the machine was too busy to show a
small one.
