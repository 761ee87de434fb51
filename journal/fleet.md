# Watching a fleet

The runs are of `regionlab fleet`: 400 verifiers, 3 coordinators, 3 replicas, and 9,000 agents on a 20 s interval, which is 15
times the default load. The machine was a 32-core EPYC shared with other work, at a load average of 40 to 100. That makes the
emulated link late by milliseconds, so unslowed runs show noisy servers more than clean fibre. Each figure is from one run.

## When should a server have been provable?

Most misplaced servers are only ever INCONCLUSIVE, and so are most honest ones on real routes: physics confirms 95% of them on
`fibre`, 58% on `backbone` and 12% on `internet`. Judging the stated site on ideal fibre would so flag over 80% of an honest
fleet on `internet`. Judging it on the slowest link would excuse Strasbourg posing as Frankfurt. Neither was built.

Instead each check is compared with the stated site. A disc that leaves the site out is a proof, and flagged 36 of the 50 by
itself. The other 14 (all ten in Maseru) were flagged by their detour at the nearest verifier, against their own past or
their neighbours'. That needs no setting for the kind of link.

The first rule flagged two slow checks running, even over a fresh confirmation (8a319ff). The second check follows the first
within seconds, so one busy period made both slow: 677 honest servers were flagged, at a load of 100. With three checks, and a
fresh confirmation first (25a61f3), 2 were, at a load of 45. The loads differ, so that is not all the rule's doing.

| Run, at two intervals | Misplaced flagged | Honest confirmed | Honest flagged | Flagged an interval after the outage |
|---|---|---|---|---|
| `fibre` | 50 of 50 | 8,835 of 8,949 | 2 | 160 |
| `fibre --slow 4` | 50 of 50 | 8,881 of 8,949 | 0 | 2 |
| `backbone --slow 10 --share 0.1 --interval 10s` | 5 of 5 | 700 of 894 | 0 | 0 |
| `internet`, the same | 3 of 5 | 291 of 894 | 0 | 0 |

No misplaced server was ever confirmed, and no honest one was called outside, away from its site or silent. On `internet`,
Buffalo and Maseru look like honest servers on a poor route. The 160 were flagged as slow while the whole fleet came back at
once on the busy machine. They fall to 2 on a slowed map, which points to the link's lateness and not the service.

## The same state everywhere, through our own outages

Keeping the last verdict of each server in the catalog would double the ledger's writes. Looking back a fixed time would forget
what is usual for a server. So each coordinator folds the tenant's log into a few numbers for each server, and whichever
gets there first saves a checkpoint. The fold reads only the records and listings, which never change.

Restarting the count of silence after an outage would be simpler than keeping a list of outages. But it would clear the alarm
of a dead server, and frequent short outages would hide one for good. So outages are subtracted.

| For 9,000 servers | Unslowed | `--slow 4` |
|---|---|---|
| Enrolment from CSV | 224 ms | 267 ms |
| All start within 2 s; the last has its verdict after | 6.2 s | 4.7 s |
| The longest wait in Sydney | 3.8 s | 3.4 s |
| Status | 403 ms | 113 ms |
| A stopped agent is silent after | 41.5 s | 41.1 s |
| First status after all coordinators were down for 42 s | 1.6 s | 1.9 s |
| Report of about 50,000 checks | 1.1 s | 0.8 s |

## An agent's requests

A repeated ask would earn a token, and empty submissions with it would spoil the server's record. Counters and single-use
nonces need shared state at coordinators, and binding to the TLS session breaks behind a proxy. Sealing the token to a key in
the signed ask needs neither.

## What failed

- Agents kept a connection to each coordinator. The lab ran out of file descriptors, 52 servers never got a verdict, and
  each coordinator held 900 MB. An agent now uses one coordinator for a check and then hangs up.
- Joins were saved one at a time (3760068): 636 in 20 s with 9,000 listed, as each change walks the fleet. In batches
  (8a319ff), all 9,000 took under 13 s.
- Agents rechecked twice after a doubt. On eight shared cores that tripled the load just when checks were slow, so it is once.
