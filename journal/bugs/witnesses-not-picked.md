# Slots were not scored once a server's witnesses were no longer picked

**Found by** an independent tester (a model), on a cluster.

**How it showed.** A server's last CONFIRMED was by verifiers that stood in during a restart. Its host then submitted 3 reports of 5, so every slot was INCONCLUSIVE. With 5% or 8% of its data abroad, it had no flag in 36 slots.

**Cause.** `scoreSlot` passed over a slot that had no witness and was not CONFIRMED. A host that withheld reports from its first slot on was never scored either.

**Fix.** The two picked verifiers nearest to the site stand in, unless their reports show that they cannot anchor it. Such a slot earns no credit, and takes off only what such slots have added.

**Not built.** Always picking the witnesses would make a slot's challenge depend on the fold, which coordinators reach at different times. The best anchors of the submitted reports would let the host choose.

**Cost.** An honest server that has never been confirmed [can be flagged](lossy-link-flagged.md) if its route delays many packets, as a confirmed one can.

**Left.** A host that delays every answer leaves no anchor, and is then judged [by its round trips alone](moved-data-never-scored.md).

**Tests.** `TestTheNearestVerifiersStandInForWitnessesThatAreNotPicked` and `TestAHostThatWithholdsReportsSoAsNeverToBeConfirmedIsScored`.

Since [0.8.0](../measured-statements.md) the stand-ins decide only whether a slot is clean, and raise no alert. Those tests gave way to `TestWhatASlotCountsFor` and `TestOnlyTheNearestVerifiersJudgeTheSlotOfAServerWithNoWitnesses`.
