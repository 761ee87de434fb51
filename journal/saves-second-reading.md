# A second reading of the last changes before 0.8.0

A tester (a model), who wrote none of it, read the product's changes from 70d00142 to 2fd0fb76. Another had read the fixes to forces, tombstones and suspensions.
**It found no loss and no wrong answer, and [one regression in service](bugs/ceiling-takes-delay-for-a-queue.md).** [The changes to tests](weakened-tests.md#the-last-changes-before-080) are judged apart.

| Change | How it was tried | Result |
|---|---|---|
| Results in parts, and parked saves | Read. Twelve plays in fake time, with routes of up to 1.2 s, elections, stalls and floods, checked that each save ended once and with its own verdict | No flaw. Durability is untouched: a result still comes only from the ledger's reply, after the mark is kept |
| The same, on real processes | The lab, with saves of 1.2 s, a killed leader, a pause of 1.3 s and two tenants | All four promises held, and every challenge got a verdict |
| A small tenant beside a flood | Fake time, at twice the link's rate | None of its saves was late on a route of 20 ms. At 700 ms 15% were, where it was 4% |
| The window's ceiling | The same plays, and the lab beside 0.7.0 | [It took a delay for a queue](bugs/ceiling-takes-delay-for-a-queue.md). The tester fixed most of that |
| The chain's order, split votes, and a leader that commits slowly | Read. All random simulations played 160 new seeds, from 610000 | No flaw: they change who feeds whom and when a replica campaigns or resigns, and no rule of voting or committing. Seed 610070 of the forces ends in [a known stop](bugs/forces-in-a-row-stop-the-ledger.md), by its messages |
| Who sends packs | Read only | No flaw. A large pack's head is put first, so the others see that its upload has begun. Whoever sends still reads the pack back |
| The limit on clients' handshakes, and a missing file of rows | Read only | No flaw |
| Admission | Read, and two tests on 24 seeds | No flaw found, but its rules are too many to judge by reading |
| The prover's spinning, and `probe load` | Read only | No flaw. A prover that does not spin can only lengthen a round trip |

The guard against followers of 0.7.0 had no test for a follower whose log ends past the leader's. It has one now, with a planted bug. One whose log ends in the leader's packs takes the same branch, and is not played.
