# The runbook for a lost pack brought erased data back

**Found by** an independent tester (a model) of stored history.

**How it showed.** Twenty lost packs were copied back from a copy of the bucket that was older than an erasure. The erasure still said that the data was gone, while most of them named the subject.

**Cause.** A replica purged again only the pack that it had last scrubbed, one a minute.

**Fix.** When a lost pack returns, or a scrub finds erased data in any pack, the replica withdraws what it had recorded as purged. Every removal is pending again until a pass has visited every pack.

**Cost.** One pass over the whole archive.

**What is left.** Old copies that replace packs which no running replica had missed stay until a scrub meets one with erased data, as `TestKnownAnErasureIsNotPurgedWhileAnOldPackIsBack` shows.
The store tells no replica that an object was replaced, and a purged pack keeps its name, so only a look at each object can show it. The delay could be shorter, but not nil.

**Test.** `TestOnePackThatIsBackUnpurgedHasAllPurgedAgain`.
