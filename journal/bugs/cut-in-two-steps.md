# A verifier that lost its coordinators in turn counted after it returned

- **Found by** an independent tester (a model) of verifiers' health.
- **Showed:** it lost one coordinator, reported for a challenge, and lost the other. Once it was back, the first coordinator counted that report. The round trip was true.
- **Cause:** a coordinator voided only the passes that were issued up to 600 ms after the last beat that it heard itself.
- **Fix:** when a verifier is back, `welcome` voids the passes from up to 700 ms before its return.
- **Cost:** a coordinator discards reports from a time in which only it could not hear the verifier.
- **Test:** `TestWhatWasIssuedElsewhereDuringACutStaysVoid`.
