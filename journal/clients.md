# How a client chooses a coordinator

## The problem

The client sent each call to the coordinator with the fewest open calls. That gives each a share in inverse proportion
to its wait. So one of three equals did half the work if it was a little nearer the ledger's leader, and far zones still
got nearly half of the calls. A silent coordinator cost some calls their whole 3 s, and was tried again every time that they had timed out.

## Options

| Option | Against |
|---|---|
| Rank by the calls' own waits | They include the ledger's wait, which is the same everywhere and is most of it. Far coordinators are measured only by sending checks there. |
| Send a late call to a second coordinator too | When the ledger pauses every call is late, so the load would multiply just then. |
| Tell clients their zone | One more setting to get wrong, and it says nothing of silence. |
| **Ping a route that does no work** | One small request a second to each coordinator. |

A ping tells a coordinator that waits for the ledger from one that is gone. Calls are moved only when another coordinator
has answered meanwhile, and so the time limits could become long enough for slow networks.

## Measured

Three stand-in coordinators on loopback that only sleep, and 10,000 submissions at 2,000 a second from the Go client. Three runs
each, on a shared AMD EPYC.

| Case | Fewest open calls (3cd03fd) | Pings |
|---|---|---|
| Equally near, and one answers in 1 ms and two in 4 ms: the largest share | 48 to 49% | 34 to 36% |
| 0, 20 and 62 ms away, with 20 ms of work: p99 | 87 to 90 ms | 24 to 25 ms |
| The nearest falls silent: the longest wait | 3.09 s | 0.27 to 0.29 s |
| The same: p99 | 0.09, 0.09 and 3.04 s | 0.22 to 0.24 s |

The last row is the price of keeping to the nearest: when it fails, it has all of the open calls.

With one ping a second from the start, a slow first ping kept an equal coordinator idle for a second, and shares ran
from 24 to 40%. The first four are now sent at once.

Keeping to the nearest would also have cut capacity to that of one zone. So an `overloaded` answer brings in the next
nearest, for as long as the shedding has lasted and 5 s at most.

## The slowest check of a zone's loss

One check in a run took 8 to 10 s, and ended as the cut healed. The coordinators that took over were busy for a moment, so the client left
each as silent. A call tried each coordinator once, and the last one left got all the time there was: that was one in the lost zone. A call can now
come back to one that it left as silent, and goes to one that is down only if all are.

A second such check was the lab's. It sends some submissions to two more coordinators on purpose, and waited for both before a second look.

## A coordinator that restarts

It became ready 2 s before it began to plan for regions, so it took its share of the peak cold. It now plans first. While it was dead, 400
verifiers dialled it 2,700 times a second, and on one machine that raised the median measurement from 8 to about 35 ms. After five refusals they now dial a quarter as often.

## Stopping behind a load balancer

A coordinator closed its listener as `/readyz` turned. A fixed notice would be too short for one balancer and would slow
every restart that has none. So it serves on for three of the intervals at which it has been polled. With a balancer that
polls each second and acts on two failures, restarting two coordinators refused 33 of 4,000 asks at 3cd03fd, and none now (one run each).

## A slow disk without root

A hook in the product was ruled out, FUSE needs a helper program and changes every read and write, and `ptrace` stops the
node at each signal. A seccomp filter that reports only `fsync` and `fdatasync` to the lab needs none of that.

## A gate's keys

A gate fetched the keys when its copy was five minutes old, and the call waited. So an outage of a second at that moment failed a verdict that was still fresh.

| Option | Against |
|---|---|
| Use old keys when a fetch fails | A revoked key would pass for as long as the outage lasts, and the promise is five minutes. |
| Renew on a timer | A gate would need closing, and an idle one would fetch for ever. |
| **Renew in the background when a call finds the keys a minute old** | Five times the fetches, which is one a minute. A gate that was idle for five minutes still waits. |

A gate in steady use now outlasts an outage of four minutes. Callers share one fetch, which has its own 5 s, and each waits only until its own deadline.
The Node gate counts by the wall clock, which runs on while a machine is suspended. It takes keys dated in the future as expired, since a clock that is set back would otherwise prolong their life.

## The Node client's stream

In 0.3.0 each turn of the event loop sent its calls as one HTTP request. Below saturation a turn has few calls, so most of the cost was Node's own for each request.
The client now sends each turn's calls as one message on [the stream](stream.md). It uses the `ws` package, since Node's own WebSocket takes neither an authority nor a proxy agent for one connection.

These are from `npm run load`, with both clients against a 0.4.0 cluster, two runs each in turn. A check is an ask and an empty submission, and the CPU time includes the generator's.
The machine had 32 cores and a load average near 200, so the rates and waits only rank the two.

| Offered a second | CPU µs a check, 0.3.0 | Now | Verdicts a second, 0.3.0 | Now |
|---|---|---|---|---|
| 1,000 | 1,089 and 1,379 | 538 and 562 | 623 and 819 | 995 and 996 |
| 4,000 | 468 and 514 | 185 and 198 | 1,653 and 1,940 | 3,968 and 4,023 |
| 8,000 | 228 and 365 | 126 and 132 | 2,288 and 4,368 | 6,674 and 7,396 |

A stream is one connection, so its death fails every open call at once. Each is repeated on a new one. When a NAT forgot all of the Go client's
connections, 40 checks of 40 were confirmed, where 11 to 37 asks had failed. After a reset none took over 21 ms, and after silence 5 or 6 took up to 3.8 s.
