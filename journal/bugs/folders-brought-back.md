# A ledger whose folders were brought back stayed down

**Found by** an independent tester (a model) of the fixes to the ledger. The note of a replica's progress caused it, and no release had it.

**How it showed.** Most replicas started once before their volumes were mounted, and rightly stopped. With the untouched folders back, they went on saying that their folders were empty.

**Cause.** The run on the empty folder noted that the replica had lost its log, and only catching up cleared that.

**Fix.** A replica notes the loss only once it begins to copy entries, since until then the empty folder shows it. A folder that comes back is held to the noted end of the log, as any other is.

**Test.** `TestTheLedgerReturnsOnceItsFoldersAreBroughtBack` in `internal/ledger`.
