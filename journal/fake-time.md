# Tests in fake time

The ledger's tests spent 624 s, added up, waiting for elections and leases, and missed their deadlines when cores were short.
A trial had run 135 of 138 under `testing/synctest`. `internal/base/simtest` is the result.

| | Real time | Fake time |
|---|---|---|
| `internal/ledger`, with 24 of its 138 tests left on real sockets | 100 s | 23 s |
| 15 tests of `internal/node` on plans, members and rotations | The package took 76 s | 16 s, and under 2 s for ten of them |
| Ten nodes, about 1,300 checks and eight random faults | | 7 CPU seconds |

With the first form of the network, 30 runs of the ledger's tests in fake time had no rare failure, at the lowest priority on busy cores. One test failed in all 30, from a bug of that hour.
48 seeds of the whole cluster passed.

## Options

| Option | Result |
|---|---|
| Many bubbles in one process | Package variables, such as `spare`'s semaphore and zstd's pools, would pass channels between bubbles, which is fatal. |
| One bubble at a time | It is safe, and uses one test's worth of cores. |
| A process for each test | Taken. It costs about 10 ms, and lets one variable hold the network. |
| The runtime's `faketime` build tag | Not tried. Mutexes would be no trouble, but it is unsupported, and needs a second build of everything. |
| A network in each `identity.Identity` | Enough for the ledger, and built first. Clients, provers and workers have no identity, so it gave way to `sockets.Default`. |

## Mutexes

Time passes only when every goroutine waits, and a wait for a mutex does not count. So a mutex that is held across a wait stops the test for good.
The product had two: a replica's repaying of its list, and the end of a coordinator's streams. Both are now semaphores. Pebble holds its own while a failed disk keeps it waiting, so most tests of failing disks stay in real time.

A watchdog names the goroutine. Its first form looked once, and 6 of 48 runs were wrongly called hung: a goroutine that helps the garbage collector is not shown as part of its bubble, so a mutex seemed to have no running holder. It now needs two looks that are the same.

Running a hung test again in real time was considered. It would hide a true deadlock.

## What the rig lacks

- Computing and disks take no time, so it shows nothing about overloaded cores.
- A write waits for a full link, and never for its reader. `rpc.Conn` holds a mutex while it writes, so two writers on a full link can still stop time.
- A node can be cut off or stopped, but not paused. Only `ledgertest` can cut a replica's power.
- Verifiers take UDP, and no WebSocket.
- A seed fixes the faults, but not Go's scheduler, so a failure may not come again.
