# Syncing a replica's note beside its log

## The problem

A verdict waited for three syncs in turn: a replica's log, its note of how far that log goes, and the coordinator's mark. The note is what shows that a data folder
has been put back. A batch also waits for the one before it, so each of a replica's syncs costs one and a half times its length.

## Options

| Design | Verdict |
|---|---|
| Sync the mark after answering | Unsafe: a power cut and a short rollback look alike. |
| Sync the note beside the log, with no copy | A power cut can leave every note ahead of its log, which looks like a rollback, so the ledger stops for an operator. `TestRandomPowerCutsBesideTheNote` runs this too, and requires that it does stop. |
| Let a log be one write behind its note | Then a folder that is put back by one write loses returned verdicts unnoticed. |
| **The note carries a copy of the write** | Built. A start finishes the write, so it need not know which of the two happened. |

An earlier prototype took a save's p50 on journalled ext4 from 7.2 and 6.3 ms to 5.5 and 4.8 at 400 a second, and from 6.8 and 9.2 to 5.9 and 7.4 at 18,000.

## Choices within it

- **Erasure.** The prototype wiped copies when writing had paused for 200 ms, which needs a timer and a lock, and promises nothing at the moment at which a purge is reported.
  Now only saves are copied, and any other entry wipes both copies before it is acknowledged. So an erasure is never applied while an older copy exists. Such an entry takes three syncs where it took two.
- **The format.** The prototype made the slots larger, so 0.5.1 would have missed the second and gone on from an older note. The slots now stay where they were, with the copies after them. A note that has a copy
  has a version that 0.5.1 refuses, and none is written before cluster version 2.
- **A copy that fits no log** stays in the note until the log gains an entry. The first draft dropped it at the start. A power cut followed by a start with the volume not mounted would then have needed an operator.
- **Large batches**, of over 256 KiB and [later of over 96](lagging-followers.md#smaller-things), sync in turn as before. So do the first entries of a term, which keeps the rule for finishing a write to Raft's own: the same term at the same index means the same log.

## What it gains by itself

In fake time, with syncs of 100 ms on both disks of three replicas and a save every 30 ms, the longest save takes 401 ms at cluster version 1 and 192 ms at version 2.

Six runs in turn on real processes, with syncs of 50 ms, gave a check's p50 as 233, 581 and 482 ms without the copy, and 416, 315 and 722 with it. They show nothing: the cores were overloaded, and
p50 before the fault was anything from 53 to 976 ms.

## What it costs

The disk of the credentials folder now takes about as many bytes as the log, and holds the last two batches of verdicts. The file grows from 16 to 528 KiB.

## Checks

The seeded simulation now tears writes beside their notes in every crash, including the runs that put folders back. One test changed. It put data folders back by exactly one save, and expected a stop. At version 2 they
now get that save back, so it runs unchanged at version 1, and two saves behind at version 2.
