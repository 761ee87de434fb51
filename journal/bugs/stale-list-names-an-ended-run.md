# A proof waited for a process that only an old list named

**Superseded** in release 0.8.0, when [the proof was deleted](../committed-is-final.md), with its tests.

**Found by** an independent tester (a model), who was asked to break [the binding proof](../binding-proof.md).

**How it showed.** One replica was dead. While one coordinator was cut off, another restarted. A second replica then restarted, the cut healed, and the ledger stayed stopped.

**Cause.** A proof asked every run on any promise's list. Once the list named processes, every restart made such a list stale.

**Fix.** Those lists count only if some coordinator has a ticket past the best log, since only then can that log end in entries that were given up. The tester's cure, to ignore any list that the best log has passed, would have dropped that guard.

**Cost.** None. The stop remains if an earlier proof of the same outage had already drawn its ticket.

**Test.** `TestARunThatOnlyAnOldListNamesIsNotAwaited`.
