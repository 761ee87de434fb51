# An upload that was cut short stopped the backup for good

**Found by** an independent tester (a model) of clients' records, on a cluster.

**How it showed.** All replicas restarted, and a subject was erased. A fault of the bucket then cut an upload between a pack's head and its slices. No later pack was archived and no base was made, until `take-archive`. The backup lacked 276 of 381 returned verdicts.

**Cause.** While erasures wait for the operator, a replica only adds packs that the archive lacks. It took a head for the whole pack.

**Fix.** A pack whose slices are not all there counts as lacking, and is uploaded from the file. No ledger gives up its file before the upload is whole, so a clone that does this takes nothing from its original.

**Not built.** Adding only the missing slices. The file may have been purged since, and its pages of subjects would then not lead a purge to the older blocks.

**Cost.** One listing for each such pack that a peer has uploaded.

**Test.** `TestAnUploadThatWasCutShortIsFinishedWhileErasuresWaitForTheOperator`.
