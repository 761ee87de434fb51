# Just after a restore, the published keys lack the one in use

**Found by** an independent tester (a model) of the operator's tools. **Open.** No fix has been tried.

**How it shows.** The signing key is rotated after a backup. For tens of milliseconds after a restore with every list, `jwks.json` lacks it, and may be cached for five minutes. It showed in four runs of five.

**Cause.** It is a cost of [listing only a rotation's new key](lists-grow-with-rotations.md), so 0.5.0 does not have it. Coordinators make the rotation again in the background, while they already serve.

**Test.** `lab/known/restore-serves-old-keys.sh` follows the tester's script, and may fail. It did not show the bug in its first two runs.
