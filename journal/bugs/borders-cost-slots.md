# Frequent border uploads cost an honest server most of its slots

**Found by** an independent tester (a model), as a lead.

**How it showed.** With 5 s slots and a new border every 6 s, a server with data had 4 checks in 78 s, and was flagged as stopped.

**Cause.** A coordinator's catalog may be 5 s old. So a slot whose moment came within 5 s after a change got no challenge, in case it had had one under the old terms.

**Fix.** A coordinator asks the ledger for changes before it gives a slot's challenge. Only 1 s is then needed, for coordinators' reckonings of the time. In the same run the server had 13 checks of 15, and no incident.
In another tester's runs 0.5.0 missed 16 slots of 19. With the fix 6 of 20 and 8 of 17 were missed, with no incident, and no slot had two challenges.

**Cost.** One read of the catalog for each slot's challenge, which asks that come together share. During an upgrade, a coordinator of 0.5.0 whose catalog is over 1 s old at such a change can give a slot a second challenge.
A slot is still missed if a change falls between 1 s before its moment and its verdict. To excuse it would let a host undo a challenge that it has seen.
So uploads that go on at that rate still flag an honest server in the end, since a score rises once over a quarter of the slots are missed.

**Test.** `TestABorderFromBeforeASlotsMomentCostsItNoChallenge`. The rest was [fixed later](../own-faults.md): a slot is served under the terms of its moment.
