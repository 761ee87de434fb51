# A server cannot be erased once its tenant has about 400,000 changes

**Open.**

**Found by** the tester of watched servers, a model, on real processes at 217042ec.

**How it shows.** `audit erase` of a removed server fails each time with "the ledger did not answer", on an idle and healthy cluster.

**Cause.** The erasure reads every former version and every change of the tenant within one request of 10 s, and each try starts again.

**What is left to try.** No fix has been tried. Index both by the server's name, or forget in steps that can resume.

**Test.** `TestKnownAServersErasureReadsEveryOtherServersHistory` in `internal/worker/watch` is expected to fail. It counts the rows that are read, and does not run into the time limit.
