# A coordinator that restarted at once waited for its verifiers

**Found by** a developer (a model) of admission. A second (a model) reviewed the fix, and saw its test fail without it.

**How it showed.** In a test, a verifier slowed its dialling about a second after its coordinator had died.

**Cause.** After five refused attempts it paused for up to 800 ms, in place of 200.

**Fix.** It makes fifteen quick attempts, which last about two seconds.

**Cost.** Ten more refused connections from each verifier when a coordinator stays down.

**Test.** `TestACoordinatorThatRestartsSoonIsDialledAtOnce`. The trigger was not played by itself on a real cluster.
