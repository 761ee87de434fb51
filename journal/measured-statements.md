# A statement signs measurements, and never blame

This supersedes [the service's own faults](own-faults.md), and what [slots](data-slots.md) and [the fold](server-fold.md) say of excuses and of signed flags.

## The problem

Statements had false lines in every release. A reviewer of 0.7.0 (a model) sorted those that were left, and nearly all had one cause: the statement said whose fault a gap was.
"Stopped being checked" meant that the service had worked, and a slot that was left out meant that it had not. The service cannot know either. A dead balancer and a stopped agent send it the same nothing.
Each round had added an excuse for one more fault, and each excuse was something for a host to earn.

| Shown on 0.7.0, in a model's trials | Signed |
|---|---|
| A rejected server came home, and could not be confirmed | "Proven outside" for 77 s and on, beside 18 verdicts with `max_km_outside` 0 |
| 20 honest servers on one busy core | 3 to 9 incidents |
| A balancer that failed only for agents, a cut of UDP under 1.5 s, a route that delays packets | Stopped servers, slow slots, `slow_answers` |
| A host withheld its unlucky slots in an outage | Nothing |

## Options

| Option | Outcome |
|---|---|
| More excuses | Six rounds did that. For the last cases the bytes that arrive are the same, so no rule exists. |
| Sign alerts, and call them suspicion | A customer reads a signed incident as a finding, whatever its footnote. |
| **Sign only what verdicts show** | Chosen. Each moment is confirmed, rejected, measured without proof or without a verdict. Alerts stay, unsigned. |

A test folds random events with and without outages, and requires the same times. Another works a statement out again from the audit log of a cluster under random faults.

## Moved data

A slot is clean if one of two verifiers that were fixed beforehand signed no slow answer. With a share m abroad, of which 5% can be guessed, one verifier's 93 blocks are all near with the chance (1 − 0.95 m)⁹³.
The bound is the least m for which so many clean slots have a chance under 1%. It uses Chernoff's bound on the binomial, widened by 2√n [for a host that chooses when to stop](#a-second-reading), and tests hold it to the exact chances.

| Clean of 576 | The reviewer's figure | Built, rounded up to 0.1% | 0.7.0 |
|---|---|---|---|
| 97% | 0.3% | 0.4% | 1% if all were counted, else 5% |
| 81% | 0.75% | 0.9% | 5% |
| 70% | 1.0% | 1.1% | 5%, or 50% once flagged |

## Attempts to break it

| Attempt | Result |
|---|---|
| Withhold slots or reports, also in outages | The slot is not clean. With 5% abroad, five tactics each got under 20% confirmed time and a bound of 5% or more. |
| Move everything for an hour | 50 minutes are not confirmed, and the run of 24 slots is pointed out |
| Change the interval and back until a challenge is lucky | **Broke the first design,** in which such a slot only went uncounted. That edit ends no confirmation, so the host would have been confirmed throughout. A slot that an edit cuts now earns no confirmed time either. |
| Put the label on only for lucky slots | The same rule stops it: a slot counts for the version at its start |
| Make the interval longer after a silence | The old check counted again, as measured. An old test caught it. |
| Withhold a REJECTED | It works, and always did: the last confirmation runs out, and the rest has no verdict. So "withholding only worsens the figures" holds for slots, and for confirmed time beyond two intervals. |
| Take the label off while a server is abroad | The gap is listed with its dates, but no longer lowers the confirmed share. It did in 0.7.0, where four servers that were always confirmed scored 62.55%. |
| Draw a wide border called `DE` | The heading says whose it is and where it lies, and `verify --border` refuses it |

A slot across midnight is counted in neither day. Counting it at its start would have given an honest server a missed slot on most days, since a stored day cannot change.

## A second reading

A tester who wrote none of it (a model) then got four false things signed. Each has a test that failed first.

| Attempt | Signed | Cure |
|---|---|---|
| Edit the site's name, or take the label off for 1 ms, in the middle of an hour abroad | No server had 18 slots in a row that were not clean, since runs were counted within a row. The first test had skipped that line for a host that edits. | A run goes on through a server's rows and gaps |
| End a row, by an edit or by asking for a statement, as soon as the slots have been lucky | With 1% abroad, a bound of 1% or less in 2.8 days of 100, or 4.5 months of 100, where the text promised 1 | A bound that holds after every slot at once: 0.23 and 0.26 in 100. A clean day stays at 0.2%, 81% clean goes from 0.8% to 0.9%. |
| Keep everything abroad, add delay, and have one witness lie | A small bound, beside "if one lied, up to 50% could". INCONCLUSIVE slots are clean too, and 0.7.0 had asked for a confirmation. | A row with no confirmation says 100% again. That costs an honest server that can never be confirmed its bound. |
| After a REJECTED, draw a border or make the interval 24 h | Up to two days as "a check proved neither". So did a CONFIRMED before a longer interval. | That time has no verdict |

The tester also worked six servers' times out from an export of a real cluster, through crashes of agents, of both coordinators and of most replicas, frozen verifiers and a loss of 25% of UDP.
They agreed to the millisecond, but for a slot that the enrolment had cut. So they did through a roll from 0.7.0, a return and the finish, but for a step of the clocks of 1 ms.
The only alert that was signed came from a 0.7.0 worker, about an agent that had been stopped. On the day of the upgrade the slots stand still once 0.7.0 has gone, and the text now says that.

Three tests of serving slots had gone with the excuses' files, though their code had stayed. They are back.

## Two bounds that were too small

| Case | Signed | Cure |
|---|---|---|
| Slots go uncounted from the last 0.7.0 worker until the midnight after the finish | 0.7.0's 1%, after 30 slow slots | This release marks each account in which it counts time but no slots. A row with a mark gets the 50% of one confirmation. Days that 0.7.0 counted alone have none. |
| A witness is down at the submission, or at a second ask, and the nearest verifier stands in | A clean slot by any of three verifiers | Nobody stands in. A CONFIRMED names new witnesses, so a failure of both costs an honest server one slot. |

The mark is a spell of no length, because 0.7.0 keeps spells and could read no new field. Comparing the counted slots with the row's length would have needed no mark, but would have changed days in which 0.7.0 excused slots.

Two more cases were first only read, and then shown by tests. Both let the host choose who judges a slot after it has seen the reports.

| Case | Shown | Cure | Rejected |
|---|---|---|---|
| At an interval under 2 minutes a challenge outlives its slot. The host holds a CONFIRMED, sees the next slot's reports, and then submits the subset that makes its lucky verifier an anchor | Any of 6 verifiers could make the slot clean | A CONFIRMED that is saved after its slot has ended names no witnesses. It needs no stored field, and an honest server loses nothing | Storing when the witnesses were named, and spoiling the slots that began earlier: a slow honest server would lose slots |
| A server with no witnesses was judged by the nearest two picks, and picks differ between coordinators and asks | Its first slot was clean, by whoever was nearest in that challenge | Without witnesses no slot is clean | Requiring both of the nearest: with a chance p at each verifier, two of three is under the 2p − p² that the bound assumes, but two of four is not (0.996 against 0.99 at p = 0.9). The nearest two in the catalog: a second fold could see another catalog |

The second costs each server one slot at each site, which is 150 s of confirmed time by default. A first hour's bound is 1.1% in place of 0.8%.
A CONFIRMED with no anchor used to clear the witnesses, and now leaves them. The model of the rules was given the same condition, from the history alone.

## Outside

The alert is a function of a REJECTED's discs and the border in force. The server's memory holds the verdict's number, and the discs are read from the ledger, so an erasure leaves none behind.
The proposal was to keep only the sharpest. But a host could then push it out with a REJECTED from elsewhere, under a border drawn for that. One is kept for each of five borders, and a sharper one stands in for later ones.
An honest server that moved to another region, and cannot be confirmed there, now stays `outside`. [That had ruled this design out](bugs/outside-lapses.md) while the flag was signed.

## The upgrade

A 0.7.0 worker may go on from whatever this one has stored.

| Option | Why not |
|---|---|
| Count by the old rules until the finish | It keeps all of the excuses alive |
| Keep a second progress under other keys | Two accounts of one day would differ, and 0.7.0 would not erase from the second |
| **Store the new times in the old form** | Chosen. The four kinds are four of 0.7.0's standings, picked so that it finds no incident in them. |

Slots and distances are a tail of the record, which only days that begin at cluster version 4 have. This release adds no slots to an earlier day, because 0.7.0 would give credit for them as if they had passed its score.
So the day of the upgrade has a weak bound. While a 0.7.0 worker runs it can still sign its own alerts, and it has no excuses for what newer coordinators refuse. Such days are marked `counted_earlier`.
On a real cluster, statements were taken in turn from coordinators of both releases, through a roll, a return and the finish. No figure fell, and both programs verified each.

## What it costs

- A host no longer has the service's signed word that a gap was not its fault.
- An overload, a dead balancer, a few verifiers without UDP or a long list at intervals of seconds can raise alerts about honest servers. `--public-url` makes the balancer's failure an outage.
- The alert `slow_answers` is easier to dodge: clean slots of other data lower the score, and a server that was never confirmed has none. Its statement shows both.
- A town's verifiers that lost UDP for 35 s cost its twelve honest servers 6 to 8 clean slots each, with no incident. 0.7.0 left those slots out.
- At an interval of 5 s a confirmation spans two slots, so one slow slot can cost confirmed time. From 10 s it takes four in a row.
