# Pages that were made for a free link hold up every read on a full one

**Found by** CI. `TestReadsLeaveAFullLinkToSaves/pages_on_real_sockets` read nothing while it counted, 20 s after its start, and a whole submission was refused for it. Its log had an election just after the links were narrowed.
It had [failed so once before](full-link-on-starved-cores.md), and the right cause was guessed then, but nothing was changed.

**Cause.** The product. A replica sizes a page when it makes it, and the page then waits for its tenant's turn at the link. A new leader has seen no queue, so it made 16 pages of 400 KB. The reads' share then fell to about 190 KB a second,
and those pages took it all for 34 s, which is longer than any reader behind them waits.

**Making it frequent.** Stopping the process at random moments did not: 0 of 60 runs failed. Cutting off the leader for a second, in fake time, did: in 8 runs of 8 no small page had crossed after 15 batches.

**Fix.** A page that is over twice the right size when its turn comes is shortened to that size. Its reader goes on from its last verdict.

**Test.** `TestPagesThatWereMadeForAFreeLinkDoNotHoldUpAFullOne` passed 200 runs of 200. `TestAShortenedPageGoesOnFromItsLastVerdict` holds the cursor.

**The old test was wrong too.** With the cut at 20 different moments, it also failed for reading more than was saved, before the fix and after it. Saves pause for an election and begin again slowly, so the link is not full then, and reads rightly use it.
On real sockets it now counts again if the lead moved, and fails if that happens five times. Its load and both bounds are unchanged.
A second reader (a model) pointed out that this would excuse an election that the reads had caused. So in fake time, where nothing stalls, any election now fails it, which none did before.

Under the changed test, 200 runs of each half on real sockets passed, eight at once on two cores, each stopped for about 700 ms every 3 s.
