# A second reading of large fleets and the feed of changes

By a tester, a model, who wrote none of [the million](million-servers.md) or [the feed](server-changes.md). All four finds came from reading, and each has a test that failed before its fix.

## Found and fixed

| Find | Cause | Cure |
|---|---|---|
| After a restore, a reader goes on taking a silent server for confirmed | The restore loses the page that told of the confirmation. By what is left, the silence has been told already, so it is never told again. The manual said to read the status after a restore, but nothing told a tenant of one | A cursor whose page is gone gets `missed`, once |
| `fleet notify` posts no `missed` that comes with no change | It was a field of the first batch | It is a post of its own |
| A name that is removed, erased and enrolled between two censuses inherits the erased server's state. The feed showed "outside" under the name for good, and left out the new server's own `outside` | What was last told is kept by a hash of the name | The erasure moves that row to a random key, and the next census tells of its removal |
| After an erasure under a least age, the feed links the name to redacted verdicts | The enrolments are kept then, and only they were asked | A change has its verdict's number, and is cited as in a statement |

For the first, every cursor from before a recovery could have got `missed`. But that would repeat until the next page, and would alarm readers who had lost nothing.
For the third, deleting the row is simpler, but a reader would never learn that the flagged server had gone.

## Read, with nothing found

The claim and the two places of a store, the gates on cluster version 2, the reading of earlier releases' JSON, pointers across a table's flush, the index of labels, pages of the status,
the parallel copy of the catalog, and the pace of agents that do not poll. No changed test is weaker.

## The old failing cases

Seventeen scripts ran before these fixes, seven at a time on four cores. Eleven held, two of them only after their set-up had failed at first. One is out of date.
Twice the machine's load passed 1,300 for minutes, and the scripts' clusters lost their ledgers. The tester was compiling on the same cores both times, which was a mistake, but the cause was not established.

- `other-commitment`, `restart-forgets-slots` and `outages-in-a-row-fleet` never got through their set-up.
- `hidden-interval` failed twice, as its questions got `unavailable`. The answers that it did get were right: `silent` in one run, and a statement with 6 s confirmed after the edit in the other.
- `edit-drops-verdict` failed once, then held three times, and twice could not be set up. In the failure the log and the statement had 15 servers outside, and both coordinators flagged 16.
  All 16 were abroad, so a flag such as `not_at_site` would be right, but the script does not print the cause.

## Left

- Tenants are followed in turn, 20 ms apart. So loading a large fleet, or hundreds of tenants, delays every other tenant's feed at that coordinator. Not measured.
- The feed is not charged to a tenant's allowance. Servers whose states keep changing add a page to the log at each census.
- The feed does not tell of a confirmed server's removal. The manual now says so.
