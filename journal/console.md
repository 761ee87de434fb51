# Searching in the console, and keeping the reader's place

## The problem

Support could see only the last 100 verdicts, lists stopped at 500 names, and each refresh replaced the page under the keyboard.

## Searching by context

| Option | Why, or why not |
|---|---|
| An index in the ledger | The log's proposals have no context, so it needs a new kind of entry, and one more write for every verdict on the main path |
| A scan at the ledger | Its CPU would be the leader's, and charged to no tenant |
| **A scan at the coordinator, a second at a time** | It is charged to the tenant's turns. With a subject or a time it reads little. Alone it is slow in a busy log, and the page says how far it got. |

## Focus and Back

Restoring the focus by a selector after each refresh would lose selections and inner scrolling. So a refresh changes the nodes that are
there, matching rows by key. A library for that would need a build step, which the page does not have.

| What Back gets | Why, or why not |
|---|---|
| The last 20 views, kept whole | It was instant. But it showed erased subjects, another tenant's rows and lists that had stopped |
| Those views, hidden until a refresh | Each view must still be sure to replace all that it holds, and a list must catch up from any distance |
| **A new view, and only the reader's place** | Nothing old can show. It costs a call for each 50 rows, and the place is lost if its row is no longer among them |

## A list that stays true

A list that was scrolled or had the focus was not refreshed, so that rows would not move. It then kept erased subjects, and hid new verdicts. Repeating the search would
cost up to a second of scanning for each page. So the page asks which of its rows are erased or gone, and reads only the newest page again. Browsers keep the reader's place
when rows are added above.

Up to 0.5.1 (8cff8e7d) a list that was in use stopped once more than a page had come. "In use" was a guess: scrolled, focused, or read in more than one call.
Back brings each of those about with no act of the reader's, and so does a busy ledger's short page. So under steady traffic the list stopped again and again.

| When over a page has come | Why, or why not |
|---|---|
| Guess better when to stop | Tried in 0.5.1. After Back the reader does want the old row, so no guess can serve both |
| Read all that has come | At 18,000 a second that is 3,600 calls for each refresh |
| **Show the newest page, a marked gap, and the rows in use** | There is no stopped state. A wrong guess only keeps some old rows. One call for each refresh, or a few if pages are short |

Each page keeps its cursor, so any may be dropped or become the last. Cursors are compared as `BigInt`. The old list also replaced what an unindexed search had found with
an empty newest page. The browser tests answer for the log themselves, since only so can they say what has arrived by a refresh.

## Smaller faults

- A disabled button and a removed row drop the focus. Buttons now use `aria-disabled`, and a list takes the focus of a row that goes.
- Signing out empties the address, since a search may name a subject. A link that the key could not read is spared, and only while it is the current step.
- A region's name is matched without case against the catalog, and not in the scan, which skips most records by their bytes. So a removed region needs its own case.
- A server with no key turned `unprovable` in an outage, if it was not yet flagged. It now stays `silent`. The first try did that for every server with no check yet.
  Four tests showed that to be wrong: one with a key may have an agent that the service is refusing.

A call may take 12 s to fail, and a failure was explained by a second call, so a hung coordinator looked live for 26 s. A cheap call every 2 s now greys the page out after 3 s without an answer.

## While the ledger is down

Keys are refused after 5 s without the ledger, since one may have been revoked. Two routes now take the last known keys. They give a
key's own scopes, and the replicas' health or the tenants' names to an operator's. That much is worth showing to a key revoked in the last seconds before an outage.

## Keeping it safe

The key goes only in the `Authorization` header, and there is no cookie. The Content-Security-Policy allows only the coordinator's own files, and no framing.
Tenants' text is put only in text nodes, and is escaped in SVG.
