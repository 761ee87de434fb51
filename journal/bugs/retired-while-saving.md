# A retired verifier's report made a CONFIRMED

**Found by** the tester of claims, a model, on real processes at 217042ec.

**How it showed.** `verifiers retire --force` returned. A verdict that counted that verifier was saved 3.5 s later by a coordinator that had been cut off, and 0.5 s later by one that was waiting for a roll call.

**Cause.** The ledger refuses a verdict that was judged before the last revocation. Revoking, moving and quarantining a verifier wrote that fence, and removing one did not.

**Fix.** Each of the three places that delete a verifier calls `catalog.RemoveVerifier`, which writes the fence in the same entry of the log.

**Cost.** The verdicts that are being saved at the moment of a removal get retry-later, and are judged again.

**Test.** `TestARemovalStopsTheSavesThatCountTheVerifier` in `internal/cluster/enrol`.
