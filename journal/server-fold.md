# One server's state as a pure fold

## The problem

Four rounds of testers (models) found false states and statements. `worker/watch` had 6,000 lines, and a server's memory had 44 fields that
verdicts, edits, storage and the handling of clocks all wrote. Three faults kept coming back in new forms:

- **Durations were differences of dates.** `clocks.go` guessed which of two settings of the clocks was the error. Nothing can know that.
- **A proof was a date,** and whether it stood was worked out from the present interval. So each edit, removal and step of the clocks needed code to
  move or clear dates: five functions and two fields. Silence still aged a proof, so a host could stop its agent for ten intervals, and be cleared by one check.
- **The rules were spread over the code that reads the ledger,** so none could be tested or reasoned about alone.

Commit 8cff8e7d last had all of it.

## What was built

`watch/state` has the rules for one server, with seven events and no I/O. Its comment has the invariants. `watch` deals events to servers and keeps accounts.

| Change | What it ends by itself |
|---|---|
| Steady time, and `calendar.go` | A stopped server unflagged or confirmed again after steps, true time never counted, a leap signed as an outage, an edit that forgives slots |
| A proof has an age, which only the server's checks add to, two intervals at most each | Waiting a proof out. The code that moved dates |
| Proofs come before silence and suspicion | A page that ends when the agent stops, or when the host adds delay |
| Usual round trips and witnesses belong to the site of the last confirmation | Witnesses of a former site flagging an honest server |
| The only anchor is compared with its own earlier reading, over ten rounds | A server 155 km over a border that stayed `unprovable` |
| Each shorter interval gives time to learn of it, but only three times to and fro | False `stopped` after an interval was put back, or shortened in two steps |
| Time whose verdicts went uncounted is unrecorded, and a restore counts first | Silence signed for verdicts that had expired or been erased |

The state is not much smaller: the rules that the manual promises need about as many numbers as before. They are now in five machines, and only their own methods write them.

## Which day a moment is in

| Option | Clocks a year ahead for 10 s | Clocks a day behind for an hour |
|---|---|---|
| Its date's | Right | Yesterday's signed statement changes, and an incident goes into it unseen |
| The latest that has begun, as before | A year of statements is empty | Right |
| **Its date's, unless the clocks ran through that day's end** | Right | Right |

The last is a pure function of the ledger's steps, and was built first. The outside check then broke it: a statement of today, taken as a past day while the clocks were
ahead, grew once they were put right. So such a statement now finishes its days too, in the stored progress. Another first guess was that a statement which ends now
leaves out what was dated tomorrow. It then had less than the one before it. Time in which the ledger was stopped finishes no day, since a start with wrong clocks looks the same.

## The rolling upgrade

| Option | Against |
|---|---|
| Store nothing until `finish` | Only what is stored is signed. Erasures wait for it, and verdicts would expire uncounted in a cluster that never finishes |
| Store under new keys | Two chains of signed statements, which could disagree. 0.5.1 would erase from only one |
| **Write 0.5.1's form beside the new, in one row** | 90 lines to convert back, which can go with version 1 |

0.5.1 drops the new form when it stores, and the next reader converts again. Until version 2 steady time is the date. If it goes back the fold waits, and no server is shown as confirmed.

## Statements

They keep version 4, since `verify` of 0.5.1 refuses a later one. `cites_only_period` brings back the promise that every citation is from the period, and old statements lack it.
Days of 0.4.0 cannot be told from those of 0.5.1, which had bugs too, so `counted_earlier` marks both.

## Wrong guesses

- Dropping the witnesses at a move looked enough. But a move and a move back after each slot would then make missed slots free, so they are kept for the site that was left.
- Letting answered slots lower the score at a site without witnesses would let a host clear it by an edit. The score rests there instead.
- A flag for a slow anchor was first compared with the second reading, as others are. That is of a far verifier, and can hide 155 km. With two near verifiers it must be so, or one liar could set the usual.
- That reading was then the last confirmation's alone. On a busy machine the moved server once stayed unflagged, and one reading that is 0.5 ms slow is enough for that, so the quickest of late is kept.
- The independent model found four more false silences in 6,000 histories: a check that an edit overtook, a pause after a removal, an outage before a removal, and an agent that waits for its first slot.
  The first bound on edits counted every return and longer interval, which flagged 6 honest histories. Now only those that add time count.

## Left

The progress is still one row for a tenant, and every coordinator folds all of it. `CompareAll` is the one step that a split fleet must do across its parts.
