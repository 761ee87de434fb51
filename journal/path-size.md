# The size of a check's path

The last round counted 13,000 lines on a check's path, without the judge and the store, and did not say which files those were.
This list was fixed at dc26c7f, before the path was changed. It counts Go source without tests, by `wc -l`. A new file in a listed folder
counts, and so does code that leaves the list for another folder.

| Folder (without subfolders) or file | Lines at dc26c7f |
|---|---|
| `internal/coordinator/` | 1732 |
| `internal/coordinator/admit/` | 545 |
| `internal/coordinator/queue/` | 183 |
| `internal/coordinator/standing/` | 117 |
| `internal/coordinator/verdict/` | 185 |
| `internal/coordinator/web/` | 1133 |
| `internal/coordinator/pick/` | 2142 |
| `internal/coordinator/roster/` | 1117 |
| `internal/coordinator/followup/` | 209 |
| `internal/base/gather/` | 112 |
| `internal/base/meter/` | 85 |
| `internal/base/stages/` | 53 |
| `internal/base/buffers/` | 23 |
| `internal/base/fair/` | 237 |
| `internal/ledger/window/` | 66 |
| `internal/ledger/throttle/` | 108 |
| `internal/ledger/rpc/` | 977 |
| `internal/protocol/challenge/` | 307 |
| `internal/protocol/record/` | 425 |
| `internal/verifier/` | 1576 |
| `internal/ledger/client.go` | 223 |
| `internal/ledger/load.go` | 83 |
| `internal/ledger/route.go` | 113 |
| `internal/ledger/save.go` | 133 |
| `internal/ledger/replica/engine.go` | 268 |
| `internal/ledger/replica/load.go` | 56 |
| `internal/ledger/replica/owed.go` | 109 |
| `internal/ledger/replica/peers.go` | 95 |
| `internal/ledger/replica/propose.go` | 158 |
| `internal/ledger/replica/queue.go` | 47 |
| `internal/ledger/replica/relay.go` | 25 |
| `internal/ledger/replica/serve.go` | 203 |
| `internal/ledger/replica/throttle.go` | 35 |
| `client/batch.go` | 113 |
| `client/check.go` | 70 |
| `client/client.go` | 179 |
| `client/failover.go` | 163 |
| `client/pool.go` | 181 |
| `client/retry.go` | 67 |
| `client/transport.go` | 157 |
| **All** | **13810** |

## The result

**The aim of under 13,000 lines was missed: the path grew to 16,739.** The middle column is from before the attempt to shorten it.

| Part | dc26c7f | 775436e | 56ae25c |
|---|---|---|---|
| `internal/coordinator/` | 1,732 | 1,916 | 2,005 |
| `admit` | 545 | 723 | 723 |
| `queue` | 183 | 303 | 346 |
| `web` | 1,133 | 1,789 | 1,868 |
| `pick` | 2,142 | 2,259 | 2,243 |
| `roster` | 1,117 | 1,128 | 1,113 |
| `standing`, `verdict` and `followup` | 511 | 511 | 492 |
| The five folders of `internal/base` | 510 | 386 | 386 |
| The ledger's `window`, `throttle` and `rpc` | 1,151 | 1,523 | 1,520 |
| The ledger's client | 552 | 561 | 561 |
| The replica's files | 996 | 1,047 | 1,047 |
| `challenge` and `record` | 732 | 1,195 | 1,196 |
| `internal/verifier/` | 1,576 | 1,687 | 1,672 |
| The Go client's files | 930 | 858 | 862 |
| New files on the path, outside the list | | 704 | 705 |
| **All** | **13,810** | **16,590** | **16,739** |

The new files are `client/stream.go`, `client/calls.go`, `protocol/calls`, `protocol/decision`, `replica/save.go`, `pki/mac` and `codec/decimal.go`. Followers that feed each other
take 339 lines more. They are in `consensus`, which was never counted.

## What grew

| Work | Lines added, less those that it replaced |
|---|---|
| [The stream](stream.md) and [the loops](loops.md), less 284 lines of batchers | 941 |
| [The compact record](compact-record.md), the readers of older formats, and [the signed decision](signed-decision.md) | 598 |
| Links to the ledger over several connections, and saves with no goroutine of their own | 561 |
| Admission that tells delay from load, and picking around a full verifier | 366 |
| The verifier's kept connections and counts of stamps | 96 |
| The rest, such as revoking open requests and [faults of one coordinator](lone-faults.md) | 367 |
| **All** | **2,929** |

## What was deleted

The attempt allowed no change of behaviour, of the choice of verifiers or of speed. It covered `pick`, `roster`, `followup`, the verifier, `fair`, `challenge` and `record`, which
are 6,715 lines, and found 70. Fixes from a second reading of the same days added about 190.

| Change | Lines gained |
|---|---|
| The roster names a fault as the record does, in place of its own five states and their translation | 35 |
| The picker walks its verifiers in one list, and shares two loops over a set | 19 |
| The verifier names each metric where it is counted | 16 |

The picker was compared before and after on 120,000 seeded cases, over two fleets and 30 regions, with load, verifiers that were down and prepared verifiers. Every choice was the same.
Run together on one core, each version took 31.2 s.

These were considered and left:

- The new design made nothing in those folders needless. It replaced the batchers, which were elsewhere and are gone. `deadcode -test ./...` finds nothing.
- The writer of older records (20 lines) lets `verify` compare an old verdict byte for byte.
- `rate.Limiter` cannot replace the account of CPU time in `fair.Turns`, since it refuses a single charge that is over its burst.
- The verifier's calendar of expiries (44 lines) holds no pointers, so a million passes cost the collector nothing. A general cache would.

## What it would take

The mark is 3,740 lines away, and only dropping features would close that.

| Drop | Lines, about | Loses |
|---|---|---|
| The stream and the loops | 940 | The shorter waits of this release |
| The compact record and the signed decision | 600 | Smaller disks, and `near` for backends in any language |
| Plans for asks with no hint, and second looks | 560 | Most confirmations of provers that give no hint |
| Spreading a link over several connections | 270 | Throughput after a route grows longer |
| Follow-ups | 260 | Proof that a moved server is outside |
| Spares and roles | 240 | Fewer exchanges for each check |
| The verifier's and the coordinator's part in proofs of data | 190 | Locating data |
| The picker's memory | 160 | The CPU that it saves on each ask |
| Preparations | 70 | Connecting ahead in browsers |
| **All** | **3,290** | |

Even all of those would leave 450 lines too many. A better aim is that the path does not grow in a release that adds no feature to it.
