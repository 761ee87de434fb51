# A dead load balancer is signed as stopped servers

**No longer signed.** [Statements now sign only measurements](../measured-statements.md). The time has no verdict, and is no incident. Coordinators no longer learn the balancer, so its failure raises alerts unless they have `--public-url`.

**Found by** the developer of [the service's own faults](../own-faults.md). It was open for a failure that shows only from outside, or only to some of a tenant's agents, and for a name that is neither in `hosts` nor in `--public-url`.

**How it shows.** The coordinators work, but agents cannot reach them: the operator's load balancer is down, its name does not resolve, or the certificate lacks that name. Their servers are flagged `stopped`, and statements list no outage.

**Cause.** A coordinator records uptime only after a real call to its own listener, which finds an expired certificate or a hung listener. It does not know the URLs that agents use.

**What was built.** With `--public-url`, a coordinator also calls that URL, and checks the name in its certificate. The known case then lists an outage of 90 s and flags nobody.
Without it, the server is flagged within 18 s of the cluster's start. The call shows the path only from inside the data centre, and every coordinator needs the option.

A first version took any problem document for a coordinator's answer. But the shipped nginx configuration writes one itself when it reaches none. Only a 429 now counts, since a host could earn an excuse by bringing that about.

**Fix for default settings.** From cluster version 3, coordinators learn the address from agents' asks, and keep it in the catalog. It counts only if its name is the coordinator's own or in its `hosts`, and it has answered once.
So a host cannot name a proxy of its own. The time in which it answers no coordinator is an outage. If agents keep arriving all the same, it is forgotten, as a retired one must be.

**Wrong guesses.** At first each coordinator judged alone, and any verdict made it forget the balancer. A tester (a model) showed that one coordinator's bad route then made outages,
and that a balancer which came back for a second ended the excuse. `TestAnEntranceThatAnswersAnyCoordinatorIsNoOutage` and `TestAnEntranceThatWorksBetweenTwoProbesIsStillAnOutage` have those.

**Cost.** Up to two TLS handshakes with the balancer, and two writes to the ledger, for each uptime entry.

**Why the rest cannot be fixed.** If the balancer answers the coordinators and no agent gets through, the service receives just what it does when the agents are stopped. An agent's later word is the host's.

A second developer (a model) tried to break that. It holds for a failure that shows only from outside, unless the verifiers call the balancer too, and a firewall can still let those through. It holds for a name that the operator has not given, which a host could own.
It does not cover a tenant whose other agents arrive by another address: the coordinators then see the balancer fail, and forget it. To mend that, each server's last entrance would have to be saved. That is left to try.

| Not built | Why not |
|---|---|
| Excuse the time in which all of a tenant's agents are silent | A host could stop them all |

**Tests.** `TestAFailureOfTheEntranceThatAgentsUseIsAnOutage`, `TestAHostEarnsNoExcuseByNamingAnEntrance`, `TestARetiredEntranceIsNoOutageOnceAgentsComeByAnother` and `TestAProbeFailsWithItsLoadBalancer`.
