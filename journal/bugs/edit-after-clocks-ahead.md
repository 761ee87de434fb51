# After clocks were ahead, an edit of a server forgave its missed slots, or put off its silence

**Found by** the developer (a model) of the fixes to watched servers, by reading.

**How it showed.** All clocks were a day ahead for 8 s, and were corrected. A server with data then missed 20 slots, had its interval changed from 10 s to 12 s and back, and came back `confirmed`.
In a test, a stopped server whose interval was shortened was not `silent` ten intervals later.

**Cause.** The accounts wait at the wrong date until the true time reaches it, and an edit was applied at that date. All the slots up to it lay in the leap's outage.

**Fix.** After a correction, an edit acts on slots and silence at its own date (`editedAt` in `watch/clocks.go`). On a cluster the same server is then flagged.

**Test.** `TestAnEditAfterClocksWereAheadForgivesNoSlot` and `TestAShorterIntervalAfterClocksWereAheadPutsOffNoSilence`.

**Open.** An edit is never dated before the tenant's last edit or stored progress. So if either has a wrong date, later edits have too, and the bug remains until the true time reaches it.
By reading, the same holds after any statement up to now, which stores the progress. A cure needs a second date in each stored edit, and was not tried. `lab/known/edit-after-clocks-ahead.sh` is expected to fail.
