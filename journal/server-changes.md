# A feed of servers' changes

Built by one engineer, a model.

## The problem

A tenant learnt of a moved server only by asking for the whole status, or from Prometheus. It wants a webhook, and coordinators must call no tenant's URL.

## Where changes come from

| Option | Against |
|---|---|
| The tenant's program compares statuses | It reads 400 MB each time for a million servers, and has no cursor |
| The fold emits them, numbered by verdict | Silence has no verdict. An outage that is learnt of late makes the fold go back, so the same cursor would have other changes after it |
| **Compare each census with what was last told, and store the differences** | A state that comes and goes between two censuses is not told |

Only the last was built. A page of changes is saved in one step with what it has told, and depends on the feed's head. So any coordinator can write it, and none tells a change twice.
A page's number is a revision of the catalog. A count would be used again after a restore, and a saved cursor would then skip changes.

A server of which nothing was told is taken as confirmed. Otherwise enrolling a million would write a million rows, and post them. For the same reason the service's own outages are not told.

Pages hold a server's version and not its name, so an erasure changes none. What was last told is kept under a 64-bit hash of the name, and the ledger keeps that key after the row is deleted,
as its lists keep hashes of removed names.

## How soon

A census is taken ten times in the shortest interval, at most every 2 s, and every 30 s for a million servers. With 600 servers on an interval of 15 s, ten that were moved from Frankfurt to
Amsterdam were all in the feed after 11.5 s, in one run of `regionlab fleet scale`. [The million](million-servers.md) has another. A move that shows only as slow round trips needs three rounds by the rules, so it is told later than two intervals.
