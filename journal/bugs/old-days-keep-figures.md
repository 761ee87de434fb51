# Days that 0.4.0 counted keep figures that its bugs made wrong

**Found by** the developer (a model) of the fixes to watched servers, by reading. **Fixed** by marking those days.

**How it shows.** A statement adds up stored days. If a host [swapped commitments](other-commitment.md) under 0.4.0, a new statement of that day has the same confirmed time as the old.

**Why they are not counted again.** Counting a day again cannot be right in general, since its inputs may be gone:

- Retention and erasure take verdicts away, and a day is stored so that it outlasts them. A count without them would blame honest servers for silence.
- 0.4.0 did not date the removal of a region, so the border in force is not always known. Nor did it record why an outage began, so one that a tenant made looks like any other.
- A server's state depends on its memory, which is stored only for the present. A count would have to begin at its first verdict.

Where all inputs remain it could be done, but a statement would then contradict one that was signed before, which the manual promises never happens. That was not built.

**What shows it.** `verify` refuses a cited proof of another commitment, and a new statement lists the edits that were made in gaps. `fleet report` reads the verdicts, and goes by today's rules for any day:
if it has fewer `confirmed` than the statement for the same servers and days, or a `rejected` with no incident, that statement is wrong.

**Fix.** Each stored day says by which rules it was counted, and a statement lists those of 0.5.1 and earlier under `counted_earlier`, and in its text.

**Test.** `TestAStatementMarksTheDaysThatAnEarlierReleaseCounted`.
