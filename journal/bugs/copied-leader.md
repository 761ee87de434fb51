# A replica on a copy of its own folder refused the archive

**Found by** an independent reviewer (a model), in the outside check's drill `mixed`. **Fixed.** No release had it.

**How it showed.** A replica was given an old copy of its folder, and led a new epoch beside two originals. Purges stopped, and `status` said that the folder was copied.

**Cause.** The new guard against clones asked only whether the leader's own folder was a copy.

**Fix.** Replicas announce whether their folder is an original, and a copy that hears one of its own ledger becomes one.

**Cost.** A clone that is started with one empty folder beside the copies passes for a restart. Before, it did so only when that replica led.

**Test.** `TestACopiedFolderBesideAnOriginalIsNoClone`, and the drill.
