# An expired API key worked again when clocks went back

**Found by** an independent tester (a model), on a cluster.

**How it showed.** Most replicas' clocks went back an hour, and the key read and erased verdicts.

**Cause.** Only the ledger's present time was compared.

**Fix.** Within a second, a coordinator marks the key as expired, once its own clock agrees with the ledger's.

**Cost.** If both clocks are ahead, a key ends early and for good.

Join tokens of nodes and of fleets had the same fault. The same code now marks them, which `TestAnExpiredTokenStaysRefusedWhenTheClocksGoBack` shows.

**Test.** `TestAKeyExpiresForGoodOnlyByTwoClocks` and `TestAKeyThatHasExpiredStaysRefusedWhenTheClocksGoBack`.
