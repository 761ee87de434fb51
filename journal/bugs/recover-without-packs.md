# A backup with a gap or a missing pack passed for whole

**Found by** an independent tester (a model), on a cluster.

**How it showed.** `recover` counted 601 verdicts, of which 500 were in a missing pack. `backup check` passed a folder whose fetch had ended at a gap.

**Cause.** Nothing looked for the packs, and the folder did not keep what its fetch had said.

**Fix.** The manifest keeps a fetch's faults, so `backup check` exits with 3. `restore` and `recover` look for every pack, need `--accept-loss` for either loss, and name missing packs in their result.

**Cost.** One request for each pack, 32 at a time.

**Test.** `TestAFolderShowsThatItsFetchEndedAtAGapOrThatAPackIsMissing`.
