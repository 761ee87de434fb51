# `restore` as root left files that the replica could not open

**Found by** an independent tester (a model) of installation.

**How it showed.** It succeeded, and the replica did not start.

**Cause.** The data folder was the service's user's, and its content root's.

**Fix.** `restore`, `recover` and `join` give the content to the folder's owner.

**Cost.** None.

**Test.** `TestWhatRootRestoresBelongsToTheFoldersOwner`.
