# A host that always submitted late was never flagged

**Found by** an independent tester (a model), by reading, and then shown by a test. It was in no release.

**How it showed.** A server with data answered one slot in four, each just after that slot had ended. It stayed confirmed, and its score stayed at zero. So a host with
moved data could submit only its lucky slots, and never raise `slow_answers`. No statement was wrong, since none of its slots was clean.

**Cause.** A CONFIRMED that is saved after its slot [had stopped naming witnesses](../measured-statements.md), and a server without witnesses misses no slot.

**Fix.** A late CONFIRMED still names the first witnesses, but only for slots that have yet to begin. Those that have begun are marked as dealt with, so nothing new is stored.

**Not built.** Scoring missed slots without witnesses would leave the answered ones to be scored by anchors that the host chooses.

**Tests.** `TestAHostThatAlwaysSubmitsLateCannotSkipItsUnluckySlots` and `TestALateFirstConfirmationNamesNoWitnessesForSlotsThatHaveBegun`.
