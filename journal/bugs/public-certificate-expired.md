# A coordinator was safe to stop beside one that no client accepted

**Found by** an independent tester (a model) of keys and nodes.

**How it showed.** The other's `--tls-cert` had expired.

**Cause.** Nothing looked at that certificate.

**Fix.** `status` counts such a coordinator as not ready. Coordinators and verifiers export the certificate's end, and an alert fires two days before it.

**Cost.** None.

**Test.** `TestACoordinatorWithAnExpiredPublicCertificateCountsForNothing` and `TestEveryAlertFiresOnARealScrape`.
