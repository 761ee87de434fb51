# A tenant could make the service's own outage

**Found by** an independent tester (a model) of watched servers and statements.

**How it showed.** It withdrew its region. A stopped server was not flagged, and the statement listed an outage of a healthy service. Overloading the service after an unlucky slot was known to excuse that slot.

**Cause.** Any lack of coverage was an outage, whatever its cause, and any outage excused the slot that it touched.

**Fix.** A region that is gone has no outage, nor has a tenant's new border until a server has had a challenge under it. A refusal for load excuses only the slots after it, which a host cannot choose by their luck.

**Cost.** The first slot of a real overload can count as missed, or the first 11 s of slots if they are shorter. This left [a lasting overload](overload-excuses-slots.md) and [a new border's outages](new-border-no-outage.md) open.

**Test.** `TestATenantsOwnBorderMakesNoOutage`, `TestAHostCannotExcuseASlotByOverloadingTheService` and `TestALongOverloadFlagsNoServerWithData`.
