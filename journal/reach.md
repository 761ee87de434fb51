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
reports are still used, but only to choose whom to test next.

## Cost

Testing all 400 verifiers every 3 s would be 133 TLS handshakes a second at each coordinator. So ten a second are tested
in turn, and any with a missing report within 3 s. In a profile of `kickoff --scale 0.15` (400 verifiers, 12 cores of an
AMD EPYC), the tests took 0.07 of a core at the busiest coordinator, and handshakes 0.002 of a core at the busiest verifier.

The price is that a fault which no prover has met can take 45 s to find in a fleet of 400.

## Telling whose fault it is

The first rule was "if every verifier fails, it is the coordinator". With tests spread over 40 s, a coordinator that lost
its own UDP would have dropped verifiers one by one until the last had failed. Silence now counts only once another
verifier has answered on that route since.

An ask does not say how its prover will connect, so one failing route takes a verifier out for everyone. A certificate
that the whole fleet shares would then have stopped the UDP provers too. Hence the exception for a route that fails at
over half of the fleet.

## In the lab

Dropping packets in the link would not have reached the coordinators' tests, and the product must know nothing of the
lab. So a scenario with `block_probes` puts a forwarder at each verifier's listed ports, which keeps loopback source
addresses. The link's provers go around it, so that it adds nothing to their round trips.
