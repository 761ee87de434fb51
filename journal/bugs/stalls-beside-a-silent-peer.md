# Beside a silent peer, short stalls kept a coordinator from giving verdicts

- **Found by** a reviewer (a model) of the [roll call](../roll-call.md), which brought it in. No release had it.
- **Showed:** with one coordinator frozen, and the other stalling for 0.3 s in every 1.1 s, all got 503 for as long as the stalls went on.
- **Cause:** a grace period waited 1 s for the silent peer's findings, and each stall began that wait again.
- **Fix:** the question outlives the grace period, unless another verifier is missed. A peer that timed out in the last 10 s is awaited for only 100 ms.
- **Cost:** if that peer is back and takes over 100 ms, a cut that only it saw, and that has healed, voids reports only once its answer arrives.
- **Test:** `TestStallsBesideASilentCoordinatorDoNotKeepOneUnready`.
