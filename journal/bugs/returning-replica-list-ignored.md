# A replica that returned after a restore never passed its list on

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The restore lacked a replica's list. That replica came back, and an erased subject stayed readable, a hold stayed lost and a revoked key still worked.

**Cause.** Only a member passed its list on, and a restore leaves one member. Joining again needs an empty credentials folder.

**Fix.** A replica that hears the leader of a later history, of which it is no member, sends that leader its whole list.

**Cost.** It must run once with its old credentials, and reach the leader at an address that it knows. Otherwise the operator appends its list to another's.

**Test.** `TestAReplicaThatARestoreLeftOutPassesItsListOn` in `internal/ledger`.
