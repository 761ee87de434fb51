# Whether provers can use a verifier

## The problem

Health meant that heartbeats arrived. With probes blocked to two of five verifiers, 1,852 of 1,852 checks were
INCONCLUSIVE while `status` showed all five in service. A forwarder that hid provers' addresses and an expired
certificate went unnoticed in the same way.

## Options

| Option | For | Against |
|---|---|---|
| Count missing reports | No new traffic | Any tenant could leave a good verifier's reports out until it was set aside. It names no cause. |
| Compare a verifier's count of exchanges with its picks | A prover cannot hide an exchange that it made | It can ignore the verifier altogether, to the same effect. |
| Have peers test each other, as in the survey | Many viewpoints | A lying verifier could fail its neighbours, so it needs a vote. Peers may use `peer_udp`, which provers do not. |
| **Each coordinator acts as a prover** | It is trusted already, has the passes, and sees the cause. No message changes. | One viewpoint, which may itself be the broken one. |

Only the last was built, since the first two cannot meet the rule that withholding must not harm a verifier. Missing
reports are still used, but only to make the next test a whole exchange.

## Cost

A verifier must be left out within 10 s, and two timeouts take 5. So each of 400 must be tested every 4 s. These are
single profiles of the busiest coordinator, with 400 verifiers on 16 cores of an AMD EPYC.

| Design | Finds a blocked route in | Cores at 1,100 checks a second | At 4,500 |
|---|---|---|---|
| Ten exchanges a second in turn, and one within 3 s of a missing report (11bc100) | 45 s, or 8 s once a prover meets it | 0.036 | 0.105 |
| An exchange on UDP and a TCP connection every 4 s, and a TLS handshake every 27 s (not committed) | 10 s | 0.086 | |
| **A ping on each route every 4 s, and an exchange every 45 s** | 10 s | | 0.069 |

An exchange on both routes every 4 s was not tried: `BenchmarkOneTest` put one at 3.5 ms of CPU for both ends. I guessed that
the handshake was nearly all of that, but the second design shows that sockets and wake-ups cost as much. Verifiers do not resume
TLS sessions, so that gave no saving. The last design also works out its findings only while something fails.

The price is that two faults pass a ping: a new forwarder and a bad certificate. Where no prover meets them they take 70 s to find, and took 45.

## Telling whose fault it is

The first rule was "if every verifier fails, it is the coordinator". With tests spread over time, a coordinator that lost
its own UDP would have dropped verifiers one by one until the last had failed. Silence now counts only once another
verifier has answered on that route since.

An ask does not say how its prover will connect, so one failing route takes a verifier out for everyone. A certificate
that the whole fleet shares would then have stopped the UDP provers too. Hence the exception for a route that fails at
over half of the fleet.

## In the lab

Dropping packets in the link would not have reached the coordinators' tests, and the product must know nothing of the
lab. So a scenario with `block_probes` puts a forwarder at each verifier's listed ports, which keeps loopback source
addresses. The link's provers go around it, so that it adds nothing to their round trips.

## Agents and failing WebSockets

A fault of the WebSockets alone, such as an expired certificate, was an outage for watched servers. That suspended their flags, although agents use UDP unless
they are behind a proxy. A report does not say which transport it came by, so the service cannot keep an outage for each.

Now only UDP decides an outage. A server's ask gets verifiers whose WebSocket fails if the region cannot be confirmed without them. Ignoring WebSockets
altogether would have flagged the agents behind proxies. So a missing report from such a verifier is marked `down`, which counts against no server.
