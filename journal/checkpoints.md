# Where the Merkle tree lives

## The problem

Two forks of a log both verified, and a regulator who wanted one bettor's day had to be given everybody's verdicts since. A hash
chain can prove a verdict only with all that follow it. A Merkle tree proves one with about 25 hashes, and links two sizes of the log the same way.

The tree has to cover what 0.1.1 stored, cost a check nothing, keep a replica's memory and start-up apart from its history, and go on
working when a verdict is redacted or the oldest packs are deleted.

## The leaf

| Option | |
|---|---|
| The record, or its hash | The index does not hold that hash, so building the tree would read the whole log. An erasure takes the record away |
| **The sequence number and the chain's hash** | Both are in the index, in every verdict's token and in a redacted verdict. An extract carries the chain's hash before the verdict too, which ties the record to its leaf |

## Where the hashes are kept

Only the last was built. The others were weighed by arithmetic, from 280 ns to add a leaf (`BenchmarkAdd` in `internal/protocol/tree`).

| Option | Cost |
|---|---|
| Every hash, as package `tlog` stores them | 64 bytes a verdict, against a budget of 600 |
| In the index, as each verdict is applied | Only 0.5% of a core at the peak. But the index's version changes, so an upgrade rebuilds it from the whole log before the replica starts |
| Tiles in the catalog | The snapshot holds the whole catalog, and would grow by 9 MB for each day of Northline |
| A frontier for each block of a pack | Each high hash of a proof costs a block's decoding, and the directory that every read opens grows fivefold |
| **In each pack, from 256 leaves up. For the window, in memory and on request** | 0.25 bytes a verdict. Nothing at a save or a start. The first request to a leader hashes the window, at about 0.6 s a million verdicts |

With the last, 0.1.1's verdicts need no migration: they are a window like any other, and get their sections when they are packed. Each
section begins with its own frontier, so retention deletes packs without asking the tree anything.

## What links two exports

A full export could have carried only the proof of its last verdict, since the chain vouches for the rest. A service could then sign
one tree over two chains. So `verify` computes the root from all the export's verdicts. That also checks any kept checkpoint within the
export, with no proof and no service.

A restore keeps the log's name. A new name would have been tidier, but the checkpoints that no longer link are how an auditor learns
that verdicts were lost.

## Wrong guesses

- The log was first named by the audit key. That can be replaced, which would have cut every tenant's history in two. It is now named by
  the cluster's first signing key, which the keyring keeps for ever.
- A part of the log first only stated the frontier that it starts from, on the grounds that the checkpoint at its end vouches for that.
  But a file can be edited to say version 1, which has no checkpoint, and a service can sign a tree that goes from one fork into another.
  Version 1 may now state no tree, and the frontier comes with the proof that it ends where the chain starts.
- `tlog.CheckTree` and `CheckRecord` never return for a size over 2^62, so sizes from a file are bounded first.

## What is slow

An extract by region alone reads every verdict, at about 130,000 a second, since only subjects and times have an index. An index by region
would not help Northline much: with 14 regions, every block holds each.
