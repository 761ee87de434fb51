# A verdict's terms, and the order of edits

Three rounds of bugs in watched servers had one root: a verdict was booked to whatever was enrolled when it was read. The rules are now these.

- A verdict speaks for a server only if its enrolment, commitment and border are still in force (`terms.go`).
- What it proves against a server counts for the name under any terms (`carry.go`).
- A coordinator holds only what reading on from the stored progress would give (`resume.go`).

`model_test.go` holds three coordinators to a model of about 100 lines, under random edits, late verdicts, borders, outages and restores. It runs 24 seeds. 600 passed once.

## Where an edit lies among the verdicts

An edit reads the head of the log, and is saved later. Verdicts come in between. The options were weighed by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| The ledger numbers the edit as it applies it | A new kind of entry, and the ledger would have to know the catalog's contents |
| The edit is saved only if the head has not moved | It would starve at a few hundred verdicts a second |
| Lock the tenant, read the head, then save | Two entries for each edit, and a crash between them stops the tenant's status |
| A progress is not stored while an edit is under way | During a mass join it would never be stored |
| **A coordinator that has passed an edit's place reads again from the stored progress** | Kept. If a stored progress has passed it, the edit comes after that, for everyone |

The last also serves for borders, for outages that are recorded late, and for restores. It reads up to 10,000 verdicts again, or five for each server.

## A shorter interval

Ending the confirmation was not enough, because a stopped server must be flagged, and an honest agent could be asleep for a day. Waiting for the old interval hides the first, and
not waiting blames the second. So agents now ask every 50 s whether their interval has changed.

## Outages in a row

The first idea was to count no working time for three quarters of an interval after each outage. That delays every flag after a single outage, which an existing test forbids. The rule that was kept
asks for one unbroken stretch that is longer than an agent's pause.

## Overload

Never refusing a slot's ask for load would close the excuse, but a tenant could then get 10,000 checks a second past admission. Instead load excuses only later slots. Whether a slot counts
is then fixed before its challenge is known, so the slots that count are a fair sample.

That still let a host stop the scoring for as long as it kept up the load. Slots now have [their own share](bugs/overload-excuses-slots.md).
