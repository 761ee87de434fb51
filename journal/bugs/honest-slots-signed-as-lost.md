# An honest server's slot is signed as missed or slow

**Closed.** [Statements now sign only measurements](../measured-statements.md). Such a slot is still not clean, which is true, and nothing says whose fault that was.

**Found by** developers and reviewers (models), by reading. It is fixed for renewals, and otherwise was open.

**A renewal.** A verdict for the commitment that had just been replaced did not answer its slot, which was then missed. That slot is now not counted.
Always allowing that would let a host keep a proof of a small file at hand for each unlucky slot, so it is allowed once in 500 slots. `TestARenewalDuringACheckCostsNoSlotUnlessItIsAHabit` shows both.

**A cut of UDP under 1.5 s.** Probes that the verifier's network loses and probes that a host leaves unanswered give the same report. Only the coordinators' own pings tell them apart, and some cut is always shorter than the time between those.
So no fix is complete. The score allows for 13% of slots being slow at random.

A second developer (a model) tried to break that. Not counting lost probes would let a host drop those whose blocks are far away. Excusing a slot when other servers lost probes at that moment would let a host with two servers earn the excuse. The argument stands.

**A new border before cluster version 2** costs a slot, since coordinators of 0.5.1 cannot serve earlier terms. It ends with `upgrade finish`.
