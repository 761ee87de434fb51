# A server's old key is CONFIRMED after its change was answered

**Found by** the tester of the core, a model, on real processes.

**How it shows.** One coordinator loses the ledger for a second. Through another, a server gets a new key or is removed. An agent with the old key then gets a CONFIRMED from the first.

**Cause.** Servers were not among the terms whose changes wait for every coordinator.

**Fix.** The edit or removal of a server that existed is such a change. A list waits once, after its last part.

**Cost.** While a coordinator is down, each such edit takes about 6 s.

**Test.** `TestAnEditOfAServerIsAChangeOfTermsAndAnEnrolmentIsNot`.
