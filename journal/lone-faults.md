# A coordinator that alone cannot serve

Two faults of one coordinator's host spoiled checks while it stayed ready, and another coordinator was well. Both were made in network namespaces.

## Verifiers that are missing at one coordinator

Its name server failed for four verifiers of five. It left them out, so in 0.3.0 half of all asks got `no_coverage`. A firewall that blocks heartbeats has the same effect.
Since checks are now measured while verifiers are down, those asks would have got challenges that cannot confirm.

| Option | Against |
|---|---|
| Keep each name's last address | Mends only the resolver, and hides a name that has really gone. |
| Blame no verifier when most fail | Most can really fail, and a region can lose its five in a fleet of 400. |
| Have clients take `no_coverage` and `verifiers_down` to another coordinator | Doubles the asks during every real outage, and tells no operator or load balancer. |
| Pick a verifier if any coordinator can use it | A pass needs this coordinator's own heartbeats from it. |
| **Ask the other coordinators which verifiers they can use** | One request a second to each, only while a verifier is missing. |

An ask gets `unavailable` only if a pick from another coordinator's verifiers succeeds, and needs one that is missing here. That answer must be newer than the loss,
so two coordinators cannot send callers to each other. For about 100 ms and a round trip after a loss there is no such answer, and asks are served as if the loss were real.

Readiness is stricter, since it moves all callers: another coordinator must have every verifier of this one, and over twice as many. The coordinator
with the most verifiers therefore stays ready.

A submission also gets `unavailable` if this coordinator would discard some of its reports as down, and another can use every verifier that reported. At first
only a coordinator that was not ready did this. With the heartbeats of two verifiers of five blocked at one coordinator, 4 checks of 200 then ended in `too_few_verifiers`,
and now none does. A region that another coordinator can serve is no outage for watched servers either.

With the failing name server, all 60 asks are now confirmed. `/readyz` fails, and `status` exits with 3 through either coordinator.

## Large packets that are lost

The host lost every packet over 1,400 bytes that it sent. Pings were small, so they passed, and each told the client that the coordinator was only busy.

| Change | What it does |
|---|---|
| Pings and their answers carry 1,600 bytes of padding | They meet the fault as calls do, so the client leaves within its usual patience. `status` uses the same padding. |
| One ping in ten to each replica is padded | The link stalls, the catalog goes stale, and `/readyz` fails even with no calls. |
| A client leaves a coordinator that answers pings but no call for 3 s, and avoids it for 10 s | Covers what padding cannot, such as jumbo frames, or a firewall that takes no new connections. |

| 600 checks, one run each | Before | After |
|---|---|---|
| Took over 1 s | 18 | 0 |
| The slowest | 30 s, and it expired | 160 ms |
| `status`, and the coordinator's `/readyz` | 0 and 200 | 3 and 503 |

## Behind nginx

Free nginx polls nothing, so it must learn of a freeze from the calls. The kernel of a frozen process still accepts connections, but the TLS handshake
stalls, and `proxy_connect_timeout` covers that. So streams and changes get a new connection each, and only the calls of checks, which are safe to repeat, use kept ones.

The first configuration took a coordinator out for a second after each timeout, and passed on every 503. Two plain asks of 339 then failed at a coordinator that had just
thawed and was not yet ready. But nginx counts a 503 that it retries as a failure, so one tenant's `no_coverage` could take every coordinator out. The configuration now retries a 503, takes
no coordinator out, and sends each call to the one with the fewest open. In `.ci/nginx` no check of 982 failed. The slowest took 2.0 s as plain requests, 3.6 s on Go's stream and 3.2 s on Node's.

A stream stays with one coordinator. So clients ping it every second, and open a new stream if the answer is a problem.
