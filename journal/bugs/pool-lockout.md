# One address with no key locked every caller out

**Found by** an independent tester (a model) of overload.

**How it showed.** While one address sent 3 MB/s of bad submissions on 24 streams, over 100 of another tenant's 120 asks were refused for lack of memory.

**Cause.** The pool refused every owner while a quarter of its capacity was evicted and not yet released. An evicted stream kept its 64 MiB until its held-back refusals were due, 1 to 2 s later.

**Fix.** A stream that ends gives its held-back refusals at once. The pool counts what is leaving for each owner, and at a quarter stops only those owners. Others wait only at a half, and only if they would evict more.

**Cost.** For a moment a pool can be overdrawn by a half, where it was a quarter.

**Test.** `TestOnlyTheOwnerThatIsSlowToLeaveIsRefused` and `TestAStreamThatHasEndedHoldsNoRefusalBack`.
