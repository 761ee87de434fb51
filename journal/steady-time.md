# A time that never steps

## The problem

Watched servers were counted by the ledger's date, which follows the replicas' wall clocks. Three rounds of fixes tried to guess, after a leap, which of the two settings had been
the wrong one. Each guess had a counter-example: after two leaps a stopped server was not flagged, and after one that was put right nine silent intervals were in no statement.
No guess can work, since two runs with opposite errors give the same dates.

## Options

| Option | Cost | Why not |
|---|---|---|
| A second time in every entry, and so in every verdict | 8 bytes an entry. New layouts of commands, runs, packs, pages and heads, each in two versions | The two times differ by a constant for a whole epoch, so all but one of those bytes say nothing |
| The coordinator puts it in the record | A new record version | It would rest on one coordinator's reading, and a redacted verdict loses its record, though its time still counts |
| No new format: save an empty entry just before each epoch, and add up the epochs' lengths | None | A stop of every replica would take no time, so a confirmation would outlive a night's outage. Readers would still not know a verdict's epoch |
| Jump the numbers at each leap, and tell a verdict's epoch by its number | No list of tenants | Tenants would see a gap whenever clocks are set, and a jump is sized by the very clock that is in doubt |
| **Record each leap once** | One new kind of entry, and one catalog row an epoch: about 90 bytes, and 20 more a tenant if the date leapt | Chosen |

These were weighed on paper. Only the last was built.

Within an epoch the ledger's time already ran on the monotonic clock, and a replica that had lost the epoch went on counting. So the leader knows the size of the leap
when it proposes the next epoch, and only has to say it. Steady time is the date less the leaps so far. It equals the date until the first, so everything that earlier releases stored is
valid steady time, and nothing is migrated. The row is in the catalog, so snapshots, backups and coordinators get it with no new format.

## What it does not give

- When every replica was stopped, nobody measured the gap. It is taken from the dates, never negative, and marked as unmeasured. Retention leaves such time out when it proves an age.
- Within an epoch the time follows adjustments of up to 2 s at once.
- Verdicts at first still expired early if every clock was ahead alike. [Retention now counts measured time too.](bugs/all-clocks-ahead-expire.md)

## Wrong guesses

- The first draft recorded only leaps. A restart on clocks that are a year ahead, put right afterwards, would then have made every earlier verdict a year older, and retention would have deleted them. So stops are recorded too.
- The first draft took the age for retention as the ledger's time less the cut-off. If the clocks went back between the two readings, that age was negative. It is now the period itself.
- A full disk admitted the start of an epoch by its length, so the longer entry stopped reads there. An existing test caught it, and it is now admitted by its kind.
- `Start` moved a new epoch's time up to the wall clocks. A second leap between proposing and committing would have fallen inside the epoch, unrecorded. It now adds the monotonic time since the proposal.
