# Whoever can write to the bucket can stop the ledger at its next epoch (open)

**Found by** the author (a model) of [the witness after a rotation](witness-blind-after-rotation.md), as its cost.

**How it shows.** An object that is named as a later piece of the backup, and signed under any unknown authority, stops the ledger after a restart of most replicas.

**Why it has no fix.** Disks from before a rotation do not know the next authority, so to them a true piece and a forged one look the same. To serve would miss a rollback, and give a challenge a second verdict.
The old authority could sign its successor, but a recovery after a theft must not rest on the old one. The same writer can also destroy every old verdict. The way out is `take-archive --accept-loss`.

**Test.** `TestKnownAWriterOfTheBucketCannotStopTheLedger`.
