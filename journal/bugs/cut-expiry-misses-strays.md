# After a recovery, expired verdicts stayed in stray packs

**Found by** a developer (a model), by reading. It was shown in a test, and not on a cluster.

**How it showed.** A restore lost some verdicts and their expiry, and the lists brought the expiry back. If the archive still had those verdicts, they stayed there until a verdict from after the restore expired.

**Cause.** A recovery cuts an expiry down to the verdicts that it kept, and stray packs were purged by that shorter one.

**Fix.** They are purged by the expiry as it was made, unless a wrong clock has let the new history use the same numbers.

**Test.** `TestAnExpiryThatWasCutDownStillReachesStrayPacks`.
