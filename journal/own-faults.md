# The service's own faults

**Superseded.** [Statements now sign only measurements](measured-statements.md). Of all below, only the record of uptime is left, and it only mutes alerts.

## The problem

A tester (a model) found four ways in which the service failed an honest server and signed that against its host: an expired certificate,
an operator's subject rate, a sealing key that was revoked or rotated twice, and a change of `fresh_seconds`. Three more were known:
border uploads, short cuts of UDP, and slots that were withheld in an overload. Each earlier round had fixed some of the same kind.

They had one cause. Uptime was written whenever a coordinator called itself ready, and a refusal was recorded only if its code was
`overloaded` or `no_coverage`. Every other fault was the host's by default.

## The design

Package `worker/watch/serving` turns the default round. It took the place of `watch/{noted,uptime}.go`, which 4dfef4f6 last had.

| Change | What it gains by itself |
|---|---|
| A server is owed one challenge in each slot, and a verdict for each sound submission. Any error, panic or hang is a failure, unless it is on a short list of the host's doings | Sealing keys: 0 slots missed. A border that a restore has lost, which was added the same day, needed no code to be excused |
| Uptime is written only after a call to the coordinator's own public listener, which checks the chain that it is shown | The expired certificate is an outage. So are an expired issuer and a wrong key usage, which nobody had tried |
| The challenge that is owed draws on a share of its own, for servers without data too, and no subject rate applies to it | `--subject-rate 0.0167` flags nobody, and a tenant's flood no longer makes an outage for its servers |
| A slot is served under the terms that were in force at its moment | With a change of border or `fresh_seconds` before every ask, each slot has exactly one challenge. Before, it had none |
| Refused slots are saved one by one, and a coordinator that gave the challenge out withdraws the excuse | A host that withholds every other slot while the rest are refused is flagged after 18. Before, never |
| Verifiers are pinged every 0.3 s for 5 s after a slot's challenge | Nine cuts of 4 s cost 0 slow slots, where they cost 8 |

## Options that were not taken

| Option | Why not |
|---|---|
| A canary that makes whole checks | It needs a tenant, verdicts in the log and a key in each region. It shows less than real agents' asks do, and nothing of one server's terms |
| Take the absence of all agents for an outage | In a cluster with one host, that host could stop them all |
| Record each slot that is given out | A write for each challenge, for ever. Refusals are rare, and can be saved late |
| Leave the border out of a slot's id | A host could take its passes under a wide border, and its token under the true one |
| Excuse a slot whose terms changed | A host could upload a border to undo a challenge that it has seen |
| A least interval of 60 s | It breaks enrolments that exist, and the lab would need an exception in the product |

## Wrong guesses

Turning the default round lets a host earn an excuse by any error that it can provoke. The first version had five such ways, found by reading it again:
hanging up; a second ask that is served while the first is refused; malformed reports, or a submission just before expiry, while look-ups are flooded;
and an enrolment for which no challenge can be made. `TestAHostEarnsNoExcuse` and its neighbours have each.

An excuse first spanned the whole slot. A host could have lengthened its interval to a day, been refused once, and shortened it again. It is now 10 s at most.

Serving a slot under earlier terms went round the refusal of a border that a restore has put back, and then kept that border among the earlier terms.

## The model

`watch/modeltest` was written from the manual and the fold's event types, by somebody who had read the old core but not the new. It keeps no state, answers
from a server's whole history, and allows either answer where the manual leaves room. Its agent keeps the times of 0.5.1's. Whatever the manual says, an honest server may never be flagged.

That last rule found every fault: four ways to flag an honest server as stopped, in 6,000 histories of 20 minutes. They were a verdict that is saved after an edit, the agent's pause
after a removal, an outage just before a removal, and a shorter interval just after a first commitment. The other disagreements were the model's own mistakes.

By itself it catches 10 of the fold's 20 planted bugs. It has no follow-ups, addresses or neighbours, and scores slots only while a server's interval and data stay the same.

## Costs and limits

- A coordinator makes one TLS handshake with itself for each uptime entry, which is at most one a second.
- It does not know its public names, so a wrong name, a dead load balancer or bad DNS still looks like stopped agents.
- A cut of 1.5 to 9 s in one coordinator's own UDP, during a slot, is recorded as an outage. A longer one is still compared with the other coordinators. A cut under 1.5 s is not noticed.
- A tenant that uses more large regions than a coordinator keeps ready is refused, and that excuses silence in the region, but no slot.
- The last 1,000 rows of refused slots are kept, with up to 200 in each. Older ones, more than 4,000 a second, and all before cluster version 2 excuse their region's slots of that time.
- While the ledger is stopped, an honest agent and one that withholds leave the same record. That cannot be fixed.

## One rule for excuses

Testers (models) then found that excuses were too wide and too narrow at once. All were outages of a region, so one coordinator's late word [cleared true flags](bugs/returning-coordinator-clears-flags.md),
while [a town's loss of UDP](bugs/near-verifiers-lose-udp.md), which is no region's outage, excused nothing.

Now an excuse names what failed (a server's slot, a verifier or an area), has its end from when it is noted, and voids only what that failure can have caused. This replaces some of the limits above:
see [refusals](bugs/refusals-excuse-stopped-servers.md) and [load balancers](bugs/dead-balancer-blames-servers.md).

The model could not find these, because it is handed its excuses. `TestStatementsAndFeedsTellWhatAgentsDidUnderRandomFaults` in `internal/node` runs real nodes and agents in two towns, in fake time,
and holds statements and feeds to the audit log and to what each agent did. It has no WebSockets, proxies, edits or faults of replicas.
It runs only with `-statement-seeds N`.
Seeds 0 to 59 each passed once, all on one core. It stays out of CI, since a seed fixes neither the agents' pauses nor the slots' moments.
