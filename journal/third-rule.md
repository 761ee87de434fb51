# Rule 3, and four other false facts

Independent testers (models), playing a sportsbook's engineer and an operator on call, found these in 0.5.1.

## `near` on too few reports

An ask with `min_verifiers: 8` got `near` on two reports. Commit 05b04704 had reworded the promise to fit. And one report alone gave a bound of 20,015 km, so an honest bettor was signed `too_far`.

| Option | Result |
|---|---|
| Change only the decision | Gates decide again from the figures, so every gate in use would still say `near`. |
| **Sign no figures** | Every gate of every release finds no bound, and says `unmeasured`. |

Either changes what a record must say, so it is rule 3, in record format 5, from cluster version 2 on. The judge's geometry is unchanged.

- The rule is in the record's format and not the challenge's. A slot's id covers the challenge's format, so a new one would have given a server two chances in the slot of the upgrade.
- "Count" is meant as everywhere else, so a report that is too slow does not. With `min_verifiers`, a phone is then seldom `near`. Requiring only valid reports would have kept that, and not the promise.
- With no `min_verifiers`, two valid reports still do. Four that count would end `near` for phones, which is what it is for.
- A gate that wants `min_verifiers` also compares `counted`. That covers rule 2's tokens, and an ask that named no number.
- Many reports that are each too slow for a disc still give 20,015 km and `too_far`. That key was measured, and is far or slow.

## A verdict counted twice

Two coordinators that judge the same reports made equal records. If both lost the ledger's reply, each took the saved one for its own.

| Option | Why not, or why |
|---|---|
| Count at the replicas | The leader would decode each record, and the console reads the coordinators' counters. |
| The leader remembers who proposed | That is lost with the leader, which is when replies are lost. |
| **Two random bytes in the record** | Equal then means own, but for one such pair in 65,535. It also counts a request that arrives after it was given up. |

The tag took a record of six reports past its budget of 700 bytes. Format 5 drops the two bytes that are constant in CONFIRMED, so only other outcomes grow.
The older test by time stays for cluster version 1, and can go with it.

## An outage missing from the count of asks

The router refuses every API key while the ledger is silent, before the code that counted. It now tells the service of each call that it refuses, by request or on a stream. A batch that was not read counts as one.
Unknown keys are now counted too, so the alert leaves them out of its denominator, where anybody could have diluted it.

## A life cut with no word

An ask for 1,200 s got the tenant's 300. To honour it would let any key with the scope `check` overrule the operator. To refuse it would break what the API documents,
and an operator who lowered the setting would stop all of a tenant's checks. So the least still applies. The challenge says when it was cut, a gate's `stale` names the setting, and the guide has the command.

## Phones and far proxies

The guide said that timing tells a phone from a far proxy. A key in Panama City proves a smaller distance from Colorado than most phones in Denver. That is physics, so the guide changed.
