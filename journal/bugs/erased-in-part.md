# After an erasure under a least age, past statements failed `verify`

**Found by** an independent tester (a model) of watched servers and statements.

**How it showed.** They cited verdicts that had been erased. A server that was still enrolled could be erased too.

**Cause.** Under a least age the enrolments stay, and only their erasure kept a statement from citing. The same branch skipped the test for an enrolled server.

**Fix.** A statement cites nothing up to the last erasure of its server, and every erasure makes that test.

**Cost.** A statement reads the tenant's list of erasures.

**Test.** `TestAStatementCitesNoVerdictThatAnErasureUnderALeastAgeTook` and `TestAnErasureLeavesVerdictsBelowTheLeastAge`.
