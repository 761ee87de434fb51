# The upgrade from 0.4.0 could leave days without a backup

**Found by** an independent tester (a model) of the operator's tools, as a lead.

**How it showed.** With the new program installed and the replicas on 0.4.0, `backup` failed and named their release. The folder stayed good. From 0.5.0, backups succeed at every step.

**Cause.** The two releases speak different versions of the ledger's protocol, and the guide installed everywhere before a step that may take days.

**Fix.** The guide installs only on the verifiers' machines before that step. The program is unchanged, and still cannot back up 0.4.0, which would need that release's protocol to be kept. So much is **not fixed**.

**Cost.** None.

**Closed** in 0.6.0, which neither runs beside 0.4.0 nor goes back to it. [From 0.5.1 on](../cluster-version.md), going back is a rolling restart.
