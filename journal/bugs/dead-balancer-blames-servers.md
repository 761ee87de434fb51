# A dead load balancer is signed as stopped servers

**Found by** the developer of [the service's own faults](../own-faults.md). **Open** for coordinators without `--public-url`.

**How it shows.** The coordinators work, but agents cannot reach them: the operator's load balancer is down, its name does not resolve, or the certificate lacks that name. Their servers are flagged `stopped`, and statements list no outage.

**Cause.** A coordinator records uptime only after a real call to its own listener, which finds an expired certificate or a hung listener. It does not know the URLs that agents use.

**What was built.** With `--public-url`, a coordinator also calls that URL, and checks the name in its certificate. The known case then lists an outage of 90 s and flags nobody.
Without it, the server is flagged within 18 s of the cluster's start. The call shows the path only from inside the data centre, and every coordinator needs the option.

A first version took any problem document for a coordinator's answer. But the shipped nginx configuration writes one itself when it reaches none. Only a 429 now counts, since a host could earn an excuse by bringing that about.

| Not built | Why not |
|---|---|
| Learn the URL from agents' asks | A host could name a proxy of its own, and stop it. If only enrolled `hosts` count, a retired balancer is an outage for ever |
| Excuse the time in which all of a tenant's agents are silent | A host could stop them all |

**Tests.** `TestAProbeFailsWithItsLoadBalancer`. `lab/known/dead-balancer-blames-servers.sh` gives no URL, and is expected to fail.
