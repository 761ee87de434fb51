# The bucket, a backup's folder and the metrics can be read with no API key (open)

**Found by** reviewers (models) of the threats, by reading.

**How it shows.** Packs in the bucket and the log in a backup's folder hold verdicts in the clear, and `--listen-ops` names tenants. Such a read is not in `audit changes`.

**Why it stays.** Nothing was built. To record the reads is impossible, since they do not pass through the service: the store's access log has them.
To encrypt packs is a new format and a new key, which every replica, every rehearsal and `backup audit` would need, and whose loss would lose all history. That is a feature, with a new way to lose data.
The continuous backup is encrypted because no replica has to read it. A key for the metrics would stop every scraper that follows the manual. Until then the bucket's policy, the folder's mode and a firewall are the guards.

**Tests.** `TestKnownABucketAndABackupFolderNeedAKeyToBeRead` and `TestKnownTenantsNamesNeedAKeyToBeRead`.
