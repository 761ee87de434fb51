# A node that could not save went on trusting a revoked authority

**Found by** an independent reviewer (a model) of the revocation fixes.

**How it showed.** With its credentials folder full or read-only, a node still admitted every certificate of an authority that had been revoked.

**Cause.** It put a new set of authorities to use only after saving it.

**Fix.** It drops revoked authorities at once. It still adds one only after saving it, since a rotation waits for that and a restart must not undo it.

On a cluster, a replica and a coordinator with read-only folders refused such a certificate within 6 s of the revocation. On 0.4.0 both admitted it.

**Cost.** None. After a restart it trusts what is saved until its first check-in.

**Test.** `TestANodeThatCannotSaveDropsARevokedAuthorityAndAddsNone`.
