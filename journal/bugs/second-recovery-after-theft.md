# A second recovery fails until the first one's backup is whole

**Found by** an independent tester (a model), on a cluster.

**How it showed.** After a recovery under a new authority, `recover` and `backup fetch` called the only backup forged. `--archive-ca` with the earlier `ca.pem` works, and leaves out the first recovery's list.

**Cause.** The keyring that revokes the old authority reaches the list at once.

**Open.** Simply to trust the old authority would let its thief forge a backup. An untried fix is for the first recovery to list the checksum of what it fetched, and for the second to accept exactly that.

**Test.** None yet.
