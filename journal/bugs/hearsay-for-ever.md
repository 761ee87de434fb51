# A finding about a verifier that never returned was passed on for ever

**Found by** a reviewer (a model) of the fixes to verifiers' health, by reading.

**How it showed.** It stayed in the notes of every coordinator that started later, and took one of their 600 places.

**Cause.** A finding ages by the verifier's clock, which a coordinator that has never heard it cannot read.

**Fix.** Such a coordinator passes it on for 40 s by its own clock, which outlasts every challenge that it is about. A slow clock is still never forgotten.

**Test.** `TestAFindingAboutAVerifierThatNeverReturnsIsDropped`. On a cluster, a verifier was killed and a coordinator restarted, and its notes were asked for as another coordinator would.
Those of 0.5.0 still named the verifier after 90 s. Now they do after 30 s, and not after 50 s.
