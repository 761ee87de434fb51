# A host can withhold slots during an outage

**Fixed.** [Statements now sign only measurements](../measured-statements.md), so no slot is excused (`TestAHostThatMovesDataGetsNoCleanStatementWhateverItWithholds`).

**Found by** a reviewer (a model), [by reading](../review-watch.md).

**How it shows.** A host gets a slot's challenge just before the ledger stops or its region loses its verifiers, sees that it is unlucky, and submits nothing. The slot is excused.

**Why there is no fix.** An honest agent that submits at that moment leaves nothing durable either: the ledger saves nothing, and the coordinator that heard it may restart. Any rule that counts the one as missed blames the other.
The host gets no counted slot for it, and cannot bring such an outage about.

**A second developer (a model) tried to break that.** It holds while the ledger is stopped. It does not hold for an outage of one region's verifiers or of the balancer: the ledger then works, and the coordinator knows that it gave the challenge out.
A host that still gets through can also submit only its lucky slots, and so stays `confirmed`, which the argument had denied.

**Left to try.** In such an outage, save the slots whose challenges were given out, and count those without a verdict as missed. That is safe only where the submission is sure to get through, so not for the balancer.
Where verifiers are lacking, the host could submit no reports instead, which is excused too. It was not built for that reason.

**The alert** still leaves such slots out, or every outage would flag honest servers. `TestKnownSlotsThatAreWithheldInAnOutageRaiseNoAlert` shows that.
