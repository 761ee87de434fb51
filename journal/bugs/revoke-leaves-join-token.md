# A revoked verifier joined with an earlier token

**Found by** a tester of the core, a model, on real processes at 217042ec.

**How it showed.** A verifier was retired, invited again and then revoked. Its token still worked, and it counted in a CONFIRMED. So did one that had joined one cell and was only invited to another.

**Cause.** A revocation dropped tokens only while removing a node that was present.

**Fix.** It always drops them, and succeeds for a verifier that is only invited.

**Cost.** None known.

**Test.** `TestARevocationWithdrawsTheVerifiersInvitation` in `internal/cluster/enrol`.
