# A verifier kept old marks on disk in place of the newest

**Found by** a reader (a model) of the witnesses. An independent tester (a model) of the ledger's fixes showed it on a cluster.

**How it showed.** Five of six coordinators were further from the verifiers, and had lost the ledger. The sixth returned 100 verdicts a second. After a power cut, all coordinators' and replicas' machines were put back,
and one verifier returned. A verdict from 5 s before the cut was `not_found`.

**Cause.** A verifier stored the marks of the four coordinators that had called last, however old those marks were.

**Fix.** It stores the four that changed last. It cannot tell which is highest, since notes mean nothing to it. But a mark changes only by news from the ledger or from another's note.

**Test.** `TestMarksThatStandStillPushNoNewerOneOffTheDisk`.
