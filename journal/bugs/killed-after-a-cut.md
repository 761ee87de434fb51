# A killed verifier counted if it was cut off shortly before

- **Found by** an independent tester (a model) of verifiers' health.
- **Showed:** a verifier returned from a cut of 4 s, reported and was killed. For 0.7 s its report still counted.
- **Cause:** the coordinator's end of the stream from before the cut was still open, so the end of the new stream was not taken for a death.
- **Fix:** the [roll call](../roll-call.md), which a dead verifier cannot answer.
- **Cost:** the old stream still hides the death for up to 0.7 s, so the verdict waits that long.
- **Test:** `TestAStreamLeftOverFromACutDoesNotHideAKill`.
