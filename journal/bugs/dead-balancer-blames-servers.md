# A dead load balancer is signed as stopped servers

**Found by** the developer of [the service's own faults](../own-faults.md). **Open.**

**How it shows.** The coordinators work, but agents cannot reach them: the operator's load balancer is down, its name does not resolve, or the certificate lacks that name. Their servers are flagged `stopped`, and statements list no outage.

**Cause.** A coordinator records uptime only after a real call to its own listener, which finds an expired certificate or a hung listener. It does not know the URLs that agents use.

**What is left to try.** Have the operator state those URLs, and call them in place of the listener. That shows the path only from inside the data centre. Excusing the time in which all of a tenant's agents are silent at once
would need no setting, but a host could then earn an excuse by stopping them all.

**Test.** `lab/known/dead-balancer-blames-servers.sh` is expected to fail.
