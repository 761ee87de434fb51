# A verifier's hiccup was taken for its capacity

**Found by** a developer (a model) of admission. A second (a model) reviewed the fix, and saw its test fail without it.

**How it showed.** In a test, a verifier at 60% of its capacity lost its core three times for 30 to 40 ms, and turned 17 provers away. In another, a coordinator refused 38 asks for a verifier that was 40% busy and turned provers away for 200 ms.

**Cause.** A hiccup counts as work and leaves a backlog, so the verifier looked saturated. The coordinator then took what it served meanwhile for its capacity.

**Fix.** A verifier rations only once it has been saturated for 100 ms. A coordinator keeps the capacity of one that has room for 300 ms. Both tests now have no refusal.

**Cost.** A real overload is rationed up to 100 ms later.

**Test.** `TestTheBacklogOfAHiccupIsServed` and `TestAVerifiersHiccupIsNotTakenForItsCapacity`. The trigger was not played by itself on a real cluster.
