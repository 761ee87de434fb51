# Checks stay stopped for minutes after large packets get through again

**Found by** the tester of the core (a model), on a cluster. Packets over 1,400 bytes from coordinators to replicas were lost for 60 and 115 s. No check was confirmed for 51 and 99 s after that.

**Cause.** A link to a replica ended only when nothing was read or a write blocked. The replica's small announcements still came, so the link lived on while TCP backed off.

**Fix.** Both ends of every ledger connection set `TCP_USER_TIMEOUT` to the 10 s that a write may take. The link then connects again.

**Test.** `TestAConnectionEndsIfWhatItSendsIsLost`.
