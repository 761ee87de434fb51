# A force that was dropped stops every later proof

**Ended** in release 0.8.0, when [the proof was deleted](../committed-is-final.md). A force leaves nothing with the coordinators. The test is `TestAForceThatWasDroppedLeavesNothingBehind`. The rest describes release 0.7.0.

**Found by** a developer (a model), by reading [the notice of a force](unserved-force-beside-a-proof.md). Another confirmed it in the simulation.

**How it shows.** A force wins its election, and a coordinator takes note of it. Before the new history has an entry, the winner stops and its voter's machine is put back. The force is dropped, and the old history goes on. From then on, a restart beside a dead replica waits for that replica or a force. No verdict is lost.

It takes the machine that is put back. A winner has a majority with the force's term, and a force is dropped only if a majority lack that term.

**Cause.** The coordinator keeps the force's first term as its ticket for good, and every proof fails on that.

**Tried on paper.** The coordinator could forget the ticket once the old history answers it again. But the forced history may have served meanwhile: its follower is then put back, and follows the old leader, which never stopped. The ticket is what keeps that side from a proof. It could go only once every voter has held an entry from after the notice, which takes a new message.

**Way out.** Start the absent replica, or force. A force that finishes ends it for good.

**Test.** `TestKnownAForceThatWasDroppedAfterItsNoticeStopsLaterProofs` is expected to fail.
