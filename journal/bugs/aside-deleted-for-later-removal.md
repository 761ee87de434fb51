# After a force, the next erasure or expiry deletes damaged files that may not hold its data

**Found by** an independent reviewer (a model) of the fixes to backups. **Open.** It is what is left of [a fixed bug](aside-deleted-for-old-erasure.md).

**How it shows.** A replica moves its damaged files aside, and the ledger is forced with `--accept-loss`. The next removal of any tenant deletes those files, though they may be the last copy of verdicts that the force gave up.

**Cause.** Damaged files cannot be shown to lack the removed data, and without the snapshot nothing says where the log starts or what the packs hold.

**Not tried.** Copy the frames that still fit their checksums to a new file, without the removed verdicts and without changes to the catalog, and purge that file at each removal. Packs would need the same.
A draft that purges those files in place, by the rule for set-aside verdicts, was begun and never ran.

**Test.** `lab/known/aside-deleted-for-later-removal.sh` is expected to fail.
