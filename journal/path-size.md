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

For 0.4.0 those files have about 15,800 lines, and new files on the path about 400 more. So the path grew, and the aim of fewer lines was missed.
