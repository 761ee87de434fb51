# Just after a restore, the published keys lacked the one in use

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The signing key was rotated after a backup. For tens of milliseconds after a restore with every list, `jwks.json` lacked it, and could be cached for five minutes. It showed in four runs of five.

**Cause.** It was a cost of [listing only a rotation's new key](lists-grow-with-rotations.md), so 0.5.0 does not have it. Coordinators made the rotation again in the background, while they already served from the restored keyring.

**Fix.** `Registry.Keys` applies the waiting rotations in memory, by the same code that then stores them. So a coordinator publishes, signs and seals with the right keys from the first catalog that it reads, and nothing waits.

**Test.** `TestALostRotationHoldsBeforeItIsStoredAgain`, and the tester's script on a cluster: it showed the bug in four runs of four without the fix, and in none of four with it.
