# Clients spread checks by region and load

## The problem

A model's trials of 0.7.0 found four things.

- A new coordinator got no checks from running backends.
- Behind the packaged nginx, one coordinator carried everything after a rolling restart, and streams never followed a name that had moved.
- Go waited on a name's silent first address, and Java tried no other.
- A tenant's peak filled its nearest zone until asks queued. One tenant may be 60% of 100,000 checks a second, and one region 18,000.

The same trials' driver used 13% less of a coordinator's CPU when it emulated regions being dealt to six coordinators. On many machines, [hosts took up to 40% of two coordinators](where-the-time-goes.md), which kept their share.

## What was built

[The manual](../docs/libraries.md#which-coordinator-gets-a-check) has the rules. These are the reasons, and what was not built. Only the choices with figures were measured.

| Question | Choice | Against |
|---|---|---|
| How a coordinator says that it is nearly full | Its CPU share, in the answer to the pings that clients already send. A busy client pings ten times a second. | A word on the stream needs a new format. Admission's pressure and the asks' wait rise only once there is a queue. |
| How a load spills | It counts as a wait of 0 to 50 ms, of which a random part counts as distance, as [a backlog does](nearest-zone.md). So a zone 10 ms away helps from 60%, and one 70 ms away only under a real queue. | A fixed threshold sends checks across a continent to relieve a machine that is not late. |
| Which checks spill | Those of regions whose submissions are quick. Arizona and Colorado are 7% of `three-sites` and all of its p99, and Ohio has 60 ms to spare. | Spilling at random adds 20 ms to the p99 as soon as a sixth of the calls move. |
| Which coordinator has a region | Rendezvous hashing with bounded loads. Each client holds its own calls to 1.25 times a share, so their sum is held too, with no agreement between clients. | Plain hashing puts 18,000 a second on one coordinator. |
| Where a submission goes | To its issuer, which the asking client remembers. Admission counts a coordinator's open challenges, so asks and submissions should meet. | Reading the region from the token would make its format public. |
| Who learns addresses | A client with two or more URLs that are coordinators' own. | With one URL, a client must be able to stay behind a proxy, or on one coordinator. |
| Behind one URL | As many streams as coordinators, replaced together every 20 to 30 s. nginx deals them in turn. | `least_conn` evens out streams, and not the calls of unequal clients. One stream cannot spread one large backend. |

## Measured

Real processes on two shared cores: three replicas, five verifiers, and one backend in each language at 40 checks a second. All checks were of one region, which is the worst case for the shares, and had no reports.
The host's stolen share was not recorded for these runs.

| Event | Busiest coordinator, in times its share | Checks failed, and the slowest after start-up |
|---|---|---|
| Two coordinators are added to two, with 0.7.0's clients | 2.55 to 2.75 for all 28 s | 0 of 5,858 |
| The same with these clients, at 11, 16, 22 and 27 s | 1.39, 1.49, 1.37, **1.26** | 0 of 5,958; 96 ms |
| The same before the third wrong guess below was mended | 1.88, 1.50, 1.45, 1.26 | 0 of 5,960; 25 ms |
| These clients with 0.7.0's coordinators, which have no list | 2.50 | 0 of 5,960; 29 ms |
| Four behind nginx are restarted in turn, at 21, 26, 32 and 42 s after the last | 1.62, 1.41, 1.12, **1.10** | 0 of 11,267; 164 ms |
| Both coordinators that the clients were given fall silent for 7 s, and two that they learned are left | 1.36 afterwards | 0 of 3,805; 189 ms in Go, 225 in Node and 334 in Java |

In the lab, with the zones of `rush`, 13 verifiers and 200 checks a second, the nearest zone's two coordinators were cut off, and in another run paused. None of 3,108 checks was missed in either, and the slowest took 375 and 280 ms.
So few checks cannot show a rate of 100 in a million.

### Each client's cost

Closed loops against two coordinators and one replica, on the same two cores. Waits are medians. With 64 callers there were two rounds, in turn. With one there was one, and Java had only its first compiler.

| | Ask, 1 caller, µs | Submission | Checks a second, 64 callers | The client's CPU, µs a check |
|---|---|---|---|---|
| Plain HTTP, from Go | 322 | 1,129 | 3,625, 3,593 | 179, 183 |
| Go, 0.7.0 | 246 | 1,107 | 5,651, 5,779 | 75, 73 |
| Go | 267 | 1,195 | 5,584, 5,467 | 78, 79 |
| Node, 0.7.0 | 324 | 1,202 | 5,017, 4,781 | 72, 75 |
| Node | 362 | 1,143 | 5,456, 5,260 | 90, 92 |
| **Java, 0.7.0** | 1,074 | 1,934 | **535, 540** | **2,352, 2,345** |
| **Java** | 446 | 1,259 | **3,823, 4,284** | **299, 256** |

The worst gap was Java's request for each call, so Java now has streams. The JDK's client cannot be told which address of a name to use, and a second library would have been every tenant's to install.
So it has its own HTTP/1.1 and WebSocket framing on `SSLSocket`. It still costs over three times what Go does, and has not been profiled.
Dealing each call costs Go about 6%, and Node 24%, whose batches are now split between coordinators. In a short profile of Go, decoding JSON was the largest part, at 22%.

## Wrong guesses

- Taking streams in turn sent one caller's asks to half of them and its submissions to the others. They are now picked at random.
- Two streams can be to one frozen coordinator. A call that was repeated from the first on the second failed: 57 of 308 in Node. Quiet streams now end together.
- A new coordinator began with a count of none, and so got every call until it had caught up. It now begins at the mean.
- With a share that halved at a wait of 40 ms, a coordinator with a queue of 100 ms kept 16% of the calls, of three. Halving at 15 ms, squared, made a full zone give away more than it needed to in the queueing test. 20 ms does neither.
- `rush` was first written for 4,800 checks a second and two cores for each coordinator. That overloaded a machine of 32 cores, whose host also held it up for 8 to 660 CPU seconds in a run.
  0.7.0's client missed 39, 93 and 0.6% of the checks, and this one 62, 9 and 83%. The misses follow that delay, so the runs say nothing about the clients. At its present size it has not been run.

## Open

- The 13% has not been measured with real clients. In the table's case of 14 uneven regions on six coordinators, at least 65% of the calls go to their region's usual coordinator, so expect less.
- The spill by load is shown only by the table's cases. Its effect on the p99 at a peak has not been measured.
- Behind one URL there is no dealing by region, and the calls on a silent coordinator wait 3 s.
- A submission from another process than the asker is spread evenly.
- CPU is a share of `GOMAXPROCS`. A coordinator that gets fewer cores than that understates its load, and only its queue tells.
- Java does not hedge.
