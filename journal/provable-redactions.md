# A redaction shows whose verdict it was

**The problem.** A purge leaves a pack's name unchanged, so whoever can write to the bucket can redact any verdict. Unless the search index already had it, searches and signed extracts [then lacked it with no error](bugs/pack-altered-before-index.md).
Deleting a shard has the index made again, so a forger can choose that moment.

| Option | Outcome |
|---|---|
| Match a redaction's time and key with an erasure | A forger copies those of a real one from the bucket's list. |
| Index from the replica's own file | It misses an index that is made again. |
| A MAC on each redaction, under the index's secret | A reviewer's proposal, a model's. Not built. A forger writes the old form, since nothing in a name says which form a pack must have. The secret does not exist before the eighth archived pack, and a restore from before then loses it, so true redactions would fail for good. |
| Keep the subject's hash in the redaction | An expired verdict would keep a hash against which names can be tested. |
| The name covers a salted commitment to each subject | Chosen. |

The salt is a hash of the record, so a whole verdict stores nothing more. An erasure leaves the commitment and the salt, 32 bytes, which open only to the subject of that erasure. An expiry leaves only the commitment, and is shown by the verdict's number.
The commitments are hashed into the block's existing hash of names. So the directory is as it was, and a block cannot pass for an older one.

A search fails on a block with a redaction that no removal explains, and the indexer leaves such a pack out. A plain read of the log still returns the redaction, in its place. To fail there too would end every export for good once an erasure's list was lost.

**Wrong guess.** That authenticating redactions was enough. With no index yet, a search believed the pack's own page of subjects, and never opened the block.
An archived pack that the index lacks is now always read whole. Before, that began only once the index had caught up.

**Cost.** `BenchmarkPack`, in turns on four cores of a busy machine: 8.5, 8.0 and 8.7 µs a verdict without commitments, and 9.7, 10.0 and 10.3 with them. Packs stay at 490 bytes a verdict.
A search by subject reads up to seven packs whole in an archive that is too small for an index.
A rehearsal, or a ledger that has lost an erasure, fails searches in the blocks that were purged without its knowledge. Erasing that subject again cures it.

**A regression,** found by a tester (a model). `backup audit --subject` failed once anybody in the same block had been erased after the backup, since a backup knows of no later erasure.
It has no key to verify the archive's list with, and signs nothing. So it takes redactions as they are, as 0.7.0 did: `TestABackupIsSearchedThoughAnotherSubjectHasBeenErasedSince`.

**What is left.** Packs from before cluster version 4 have no commitments, and `backup audit` checks none.

**Tests.** `owner_test.go` in `internal/ledger/pack`, and `TestASearchNoticesAPackThatWasRedactedBeforeItWasIndexed`.
