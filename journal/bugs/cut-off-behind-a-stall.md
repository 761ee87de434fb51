# A cut that only another coordinator saw did not count

**Found by** an independent tester (a model) of the clients' record.

**How it showed.** A coordinator that had stalled counted verifiers that were cut off meanwhile.

**Cause.** It took the others' findings only at its start, and dropped those about verifiers that it had not heard.

**Fix.** It asks the others after a grace period in which a verifier went unheard, and passes on findings about the unheard. A cut that no running coordinator saw is still missed.

**Cost.** A silent peer lengthens such a grace period by 1 s. A reviewer showed that repeated stalls beside a silent peer then stop verdicts.

**Test.** `TestACutThatOnlyAnotherCoordinatorSawCounts`, `TestACutOutlastsTwoRestarts`.
