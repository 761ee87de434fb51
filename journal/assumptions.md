# What the code assumes of others

Each assumption was read against its source. Libraries were read at the
versions in `go.mod`. The kernel's receive stamps were read in Linux 6.12. Its other functions, and RFCs, were read in excerpts quoted by patches and other projects.
Each named test failed before its fix.

## Mismatches

| Assumed | Source | What is true | Fix, and test |
|---|---|---|---|
| ReadIndex waits until the leader has committed in its own term | Raft, `stepLeader` | Not for a sole voter. The commit index on our disk lags, so a read just after a restart missed the last verdicts. Every restored ledger has one voter at first | The node refuses until then. `TestSoleVoterServesNoStaleReadAfterARestart` |
| A read is confirmed, or leadership ends | Raft, `switchToConfig`, `read_only.go` | Only an answer to a heartbeat confirms one. When two voters became one, a read that was out hung, and all later ones behind it | Reads start again at a new membership. `TestReadsGoOnWhenOneVoterIsLeft` (a race: it failed 3 runs of 10) |
| An iterator's error lasts until `Close` | Pebble, `iterator.go` | Each seek clears it. A search by subject skipped a span and reported success | Checked before the next seek. `TestAFailedReadOfTheIndexIsNeverTakenForAnAnswer`. The catalog had the same flaw, and its fix has no test |
| Syncing at a start makes all that can be read durable | PostgreSQL's accounts of `fsync` on Linux | After a failed sync the pages are clean and readable, and the next sync succeeds without them | The frame's header is spoilt. `TestWhatFailedToSyncIsNotReplayed`, with an injected error and not a failing disk |
| Coordinators cannot fill a second ledger, as they keep no seed | Our own code | Wiping every replica founded one, and a running client saved a second verdict in it, numbered 1 | See below. `TestLosingEveryDiskFoundsNothing`, `TestClientShunsALedgerThatWasFoundedAgain` |
| Losing a majority of the disks stops the ledger | Our own docs | Once all had answered it went on from the survivor, which may be behind | See below. `TestLosingAMajorityOfDisksStops` |
| A replica that says it leads has every verdict | Our own code | It may be deposed, or new. A backup was called complete without a majority | The backup makes a linearizable read. `TestBackupFromADeposedLeaderIsNotComplete` |
| An answer sent in fragments is stamped by the last to arrive | `ip_frag_queue`, `ip6_frag_queue`, `nf_ct_frag6_queue` | It is stamped by the last to be handled, which may have come first and waited for another core | [stamps.md](stamps.md). `.ci/stamps` |
| Packets are stamped after GRO has merged them | `gro_cells_receive`, `skb_scrub_packet` | Only on a card. What a tunnel unpacks keeps the outer packet's stamp, and is merged later | The same |

## Founding twice

A replica that was added later cannot found a ledger beside a live one: founding needs an empty answer from every
replica on its list. The danger was in losing all the disks, or mounting none.

| Option | Result |
|---|---|
| Refuse old challenges in a new ledger, as a restore does | No second verdict, but numbers start again |
| Count any empty replica as lost once the ledger exists | The simulation stuck: a founder that had never received an entry made up a majority with those that were wiped |
| **Count a replica as lost if it is empty and its credentials say that it once was not** | Built. One rule covers all disks and a majority of them |
| **Clients refuse another cluster that is in its first membership** | Built too, since machines are often rebuilt from their first credentials |

Of 40,000 seeds, one then stuck: a learner got its vote just short of catching up, and so counted as lost. It now
waits (`TestLearnerThatIsStillRecoveringGetsNoVote`).

Still unseen: a majority rolled back to old disks; a wiped replica that restarts half caught up while a second is wiped;
and a cluster whose every node is rebuilt from its first credentials, which is a new installation.

## What held

| Assumed | Source |
|---|---|
| Local messages go in order, and answers only after the write. A write with no answers need not be durable | Raft, `Config.AsyncStorageWrites` |
| Only written entries are handed out to apply, so the index is never ahead of the log | `RawNode.applyUnstableEntries` |
| A follower that is behind is never told to commit past what it acknowledged | `sendHeartbeat` |
| `ErrCompacted` with no snapshot makes the leader try later | `maybeSendAppend`, `maybeSendSnapshot` |
| One change of the membership at a time, and no campaign with one unapplied. The phantom never makes a quorum of fewer real voters | `stepLeader`, `hup`, `switchToConfig` |
| A pre-vote's answer promises nothing | `Step` |
| With no write-ahead log, Pebble loses only a tail of whole batches | Its option promises no recovery at all, and is marked untested. We rest on `TestPowerLossOnEveryReplica`, and on the index being made again from the log |
| `SyncData` is `fdatasync`, which covers the file's length | Pebble, `vfs/default_linux.go`. Our files are renamed into place and their folder synced |
| The send stamp comes before the queueing discipline and the driver | `__dev_queue_xmit`. A backlog there lengthens the trip |
| Send stamps need no `SOF_TIMESTAMPING_OPT_ID` | They are matched by the nonce in the packet's copy, so a failed send cannot shift them |
| `tstamp_allow_data` is 1 by default. At 0, only `CAP_NET_RAW` gets that copy | `skb_may_tx_timestamp` |
| The stamp of an acknowledgement is read from the clock while TCP handles its segment | `tcp_ack_tstamp`, `__skb_tstamp_tx` |
| The tick is slewed by a tenth at most | The check of `ADJ_TICK`. Anything faster is taken for a jump, and discarded |
| Stamps are on the wall clock | `net_timestamp_check`, `__net_timestamp` |
| The triple multiplication is scaled by a unit, so testing it for small order is the cofactored equation. `s` and points are checked for canonical form | `curve25519-voi`, `curve` and `scalar` |
| `RangeSearch` includes boxes that only touch, and takes an empty tree | `simplefeatures`, `rtree` |
| S2 decides no verdict | Only picking imports it |
| Edges are straight in longitude and latitude, and further elements of a position may be ignored | RFC 7946, 3.1.1 |
| The algorithm is pinned, and a head cannot pass for a verdict | RFC 8725, 3.12; `golang-jwt`, `ParseWithClaims` |
| A token has one spelling. Go's strict base64 skips line breaks, and a guard was added on that guess, but the library already refuses them | `golang-jwt`, `DecodeSegment` |
| A key is `OKP`, `Ed25519`, and `x` in base64url | RFC 8037, 2 |

## Known departures

- RFC 7519 wants a `sub` that has a colon to be a URI. Ours is the tenant's own string, whatever it holds.
- RFC 8725 wants `aud` where there are several audiences. The `tenant` claim does that job and both gates check it, but
  a stock library must be told to.
