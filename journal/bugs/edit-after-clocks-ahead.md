# After clocks were ahead, an edit of a server forgave its missed slots, or put off its silence

**Found by** the developer (a model) of the fixes to watched servers, by reading.

**How it showed.** All clocks were a day ahead for 8 s, and were corrected. A server with data then missed 20 slots, had its interval changed from 10 s to 12 s and back, and came back `confirmed`.
In a test, a stopped server whose interval was shortened was not `silent` ten intervals later.

**Cause.** The accounts wait at the wrong date until the true time reaches it, and an edit was applied at that date. All the slots up to it lay in the leap's outage.

**Fix.** 0.5.1 applied an edit at its own date after a correction, which failed if an earlier edit or the stored progress had a wrong date. Edits are now [in steady time](../server-fold.md).

**Test.** `TestAnEditAfterClocksWereAheadForgivesNoSlot` and `TestAShorterIntervalAfterClocksWereAheadPutsOffNoSilence`.
