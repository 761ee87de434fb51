# An idle clone that could write to the archive stopped the real ledger

**Found by** a developer (a model).

**How it showed.** The real ledger refused every coordinator at its next start, though the clone had returned nothing.

**Cause.** The clone's epoch and its own records counted as changes that the real ledger had lost.

**Fix.** A piece of the backup now either ends with a verdict or a listed change, or is all upkeep and says so by its size. Only the first kind is a witness.

**Cost.** Up to one more put in a round. The real ledger still backs nothing up until `take-archive`.

**Test.** `TestAnIdleCloneThatCanWriteDoesNotStopTheLedger`.
