# A damaged frame was repaired with the wrong entry

**Found by** an independent tester (a model) of the ledger, in two forms: a challenge with a second verdict, and a returned verdict that vanished.

**How it showed.** Two quick elections left a replica's log with an uncommitted entry and then the frame that replaced it. One bit of that frame's
header flipped. The replica logged a repair, applied the uncommitted entry, and served it once it led. `status` passed.

**Cause.** With the header lost, the repair took the lost frame for the entry after the last good one, and accepted any run of entries of the right size.
A frame can also replace earlier ones. A torn write alone can do it too: a replica that catches up writes frames whose commit index is beyond their
predecessors, so a write that loses its first sector looks like damage. The test below shows that on the old code.

**Fix.** A copy must now hold both the last good entry and the next good one, and exactly fill the space between them. By Raft's log matching, that
proves the whole log up to the next good frame. Otherwise the replica gives up its log from there and catches up, as it already did when no peer had a copy.
Replicas also [compare their states](../forks.md).

**Cost.** A lost header in the very last frame has no good frame after it, so nothing can prove a copy, and the replica catches up instead.
If that happens to most replicas at once, the ledger now needs a force. Two tests had required the unproven repair of that frame, and now require its refusal.

**Tests.** `TestALostHeaderIsNeverRepairedWithAnotherEntry` and `TestATornWriteIsNeverRepairedWithAnotherEntry` in `internal/ledger/disklog`.
