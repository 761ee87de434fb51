# A queue on a coordinator's own link made it blame every verifier

- **Found by** a reviewer (a model) of the [roll call](../roll-call.md), which brought it in. No release had it.
- **Showed:** with a round trip of 1.2 s and no beat overdue, a coordinator saved INCONCLUSIVE verdicts with five healthy verifiers as `down`.
- **Cause:** a verifier was given up after a fixed 1 s without an answer, and only overdue beats could cast doubt on the listener.
- **Fix:** the limit is twice the fleet's median time to answer, from 1 to 3 s. When a roll call has waited 400 ms, all verifiers are called, so that the median is fresh.
  If 3 s is not enough, a grace period begins. Starting one at 1 s was not built: it would refuse every submission on a link that works.
- **Cost:** up to 2.5 more calls a second to each verifier, while some roll call takes over 400 ms.
- **Tests:** `TestACoordinatorsSlowLinkIsBlamedOnNobody`, `TestACoordinatorThatStartsOnASlowLinkWaitsForTheAnswers`.
