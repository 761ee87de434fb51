# A thief could use up the quota of API keys for good

**Found by** an independent tester (a model), on a cluster.

**How it showed.** After 50,000 keys were made and revoked, no tenant could be given one.

**Cause.** Revoked keys counted for ever.

**Fix.** At the quota, a new key takes the place of the one that was revoked longest ago. An unknown key is refused like a revoked one.

**Cost.** That key leaves `api-keys list`.

**Test.** `TestRevokedKeysMakeRoomForNewOnes`.
