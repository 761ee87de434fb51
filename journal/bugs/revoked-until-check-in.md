# Replicas accepted revoked certificates until a coordinator ran

**Found by** an independent tester (a model), on a cluster.

**How it showed.** After `recover --keep-authority`, revoked credentials copied the whole ledger. A follower that reached no coordinator also passed on the requests of a removed one.

**Cause.** A replica heard of revocations only at a check-in, and a recovery wrote credentials that had none.

**Fix.** A recovery's credentials have them. A replica also reads them from its own catalog, before it serves and then each second.

**Cost.** A scan of the revocations at most once a second, while the catalog changes.

**Test.** `TestAReplicaRefusesRevokedCertificatesBeforeAnyCoordinatorRuns`.
