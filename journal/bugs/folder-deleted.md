# A replica whose data folder was deleted counted as a copy

**Found by** an independent tester (a model) of hosts.

**How it showed.** `status` passed, and a verdict was returned that one disk of three had.

**Cause.** An open file takes writes and syncs after its name is gone.

**Fix.** After each sync the log reads its seal back by the file's name, which also fails if the folder was moved or covered. A quiet replica looks for its log twice a second.
It then locks whatever folder has the name, and recovers as after any start.

**Cost.** Three system calls for each sync.

**Test.** `TestAReplicaWhoseFolderIsDeletedIsNoCopy`.
