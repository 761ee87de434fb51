# Splitting the ledger's three largest types

A design review, by a model, found that `consensus.Node` had 242 methods and `replica.engine` 201, where etcd's `raft` has 43. Any method
could reach any field, so nobody could say which code kept which invariant. By the time of this work `Node` had grown to 285.

The test of a split was that the part gets its own fields and a named, narrow dependency. Behaviour was not to change.

## Counts

Methods are those declared on the type, outside tests. Before is e260b199, and after is fe7739c2.

| Type | Methods | Fields | Files |
|---|---|---|---|
| `replica.engine` | 204 to 106 | 42 to 29 | 43 to 32 |
| `store.Store` | 133 to 106 | 34 to 23 | 46 to 34 |
| `store.Purger` | 45 to 36 | 27 to 29 | 10 to 9 |
| `consensus.Node` | 285 to 243 | 50 to 41 | 30 to 30 |

Work on replication added 10 of `Node`'s 243 meanwhile. It also has 17 more by embedding `raftLog` and `members`. **So `Node` is still far too large.**

| From | New type (methods) | What it is given |
|---|---|---|
| `engine` | Package `upkeep`: `TombstoneCopy` (17), `TombstoneLog` (13), `Packer` (13), `Backup` (11), `Comparison` (10), `Scrubber` (5), and five small jobs | The store, the clock, and 16 functions in `Ledger`, `Peers` and `Log`. None sees the node or its lock |
| `engine` | `rollbackGuard` (9), `repairer` (6) | A few functions each |
| `Store` | `Snapshots` (9), `index` (7), `SearchIndex` (6), `Origin` (4) | The options. `SearchIndex` also reads the catalog |
| `Purger` | `Fence` (13) | Seven reads of the ledger, and `Origin` |
| `Node` | `survey` (13), `recovery` (9), `suspicion` (5), `clientMarks` (6) | Answers and views as values. `clientMarks` reads the log and the ticks |
| `Node` | `detector` (11), `members` (7), `suspender` (6), `raftLog` (10) | The term or the ticks. `suspender` asks two things about followers |

The purger has more fields because it now names the parts of the store that it changes, in place of one pointer to all of it.
A round of recovery used to be judged and acted on in one `switch`. Now `judge` returns a named outcome from a survey, and the node acts on it.

## Options

- **A package for the purger.** Not built. It used some 30 members of the store, most of them private, and about 20 test files share one rig with the store's tests.
  Exporting all that would have widened the store more than the split narrows it. Types in one package get the same dependencies, though the compiler does not enforce them.
- **Named fields or embedding,** for `raftLog` and `members`. Nearly every file of `consensus` reads them, and replication was being rewritten at the same time.
  Embedding kept every name. The parts still cannot reach the node, but a caller does not show which one it uses.
- **`index` as a value in `Store`** was the first try. It put `.DB` at every read of Pebble. A pointer is a `pebble.Reader` as it stands.

## What was left whole, and why

| Part | Why |
|---|---|
| `Node.Read` | It has no state. Raft holds the reads, and `replica.reads` already batches them |
| Replication (60 methods) | It has state of its own, and is the next split to make. It was being rewritten |
| The election timer | It could stand alone too, but the chain uses it, so it should go with replication |
| Sessions, generations and conflicts | They share each `peer`, and one refusal resets all of it. Each would need the others' fields |
| The force, and setting entries aside | They read the log, the peers, the role and the recovery, and step Raft. A type for them would only point back at the node |
| Proposing and adopting a membership | Those are calls into Raft |
| The rest of `engine` | It is the turn, the save path and the handlers of requests, which share one lock |
| The rest of `Store` | It is the log, applying, packing and reads. The surveys of the tombstone log have no state, and could become functions |
| `Indexer` and `ListArchiver` | The first still holds the purger, since it purges each pack that it indexes. The second still holds the store, for three reads |

## How it was checked

- **The simulations.** A build overlay hashed every `Output` of every node: its term, log and role, each message's kind, nonce, token, indexes and standing,
  and at about one in eight its status and whom it waits for. With all tests of `consensus` but the model, 27,730,544 outputs had the same hash before and after.
  The last step, `clientMarks`, was compared on eight other seeds: 8,020,168 outputs, the same again.
- The tests of `ledger` passed after each step in `replica` and `store`, and those of `store` after its own.
- Fifteen tests of the archive, repairs and rollbacks passed with `-race`.
- Planted bugs moved with their code, and none was dropped. Each of 139 runs caught its bug. Each bug was run once or twice, and not ten times.
- Nothing was timed. The save path gained two loads of a pointer, and a survey is made only in a recovery or a force.

One thing differs unseen: a survey leaves out the fingerprints that no rule of recovery uses, so a round reads the log less often.

## Words

The rewritten code says tombstone log and replay (for list, owe and repay), backup comparison (for witness), fencing token and failure detector.
The manual says liveness check and high-water mark holder. Ask, history, pack, fleet and the list of erasures stay, since the API, the commands or the metrics use them.
"Tombstone" now has two meanings: `pack.Tombstone` marks a deleted object in the archive, and that name is stored.
