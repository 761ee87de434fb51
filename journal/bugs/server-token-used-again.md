# Used join tokens worked again after a restore

**Found by** an independent tester (a model) of keys and nodes.

**How it showed.** A server's used-up token enrolled a second key, and a node's admitted a second machine.

**Cause.** A use was lost with the rest of the history. Listing uses would not help a restore that lacks a list.

**Fix.** A token made before the last restore or force is refused. Catalog revisions jump at each, so the token's revision tells.

**Cost.** Tenants and operators make their tokens again after a recovery.

**Test.** `TestARecoveryEndsEveryJoinToken` and `TestATokenEndsWithWhatItRestsOn`.
