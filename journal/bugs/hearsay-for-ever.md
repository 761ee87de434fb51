# A finding about a verifier that never returned was passed on for ever

**Found by** a reviewer (a model) of the fixes to verifiers' health, by reading.

**How it showed.** It stayed in the notes of every coordinator that started later, and took one of their 600 places.

**Cause.** A finding ages by the verifier's clock, which a coordinator that has never heard it cannot read.

**Fix.** Such a coordinator passes it on for 40 s by its own clock, which outlasts every challenge that it is about. A slow clock is still never forgotten.

**Test.** `TestAFindingAboutAVerifierThatNeverReturnsIsDropped`. Nothing outside a coordinator shows its notes, so it was not run on a cluster.
