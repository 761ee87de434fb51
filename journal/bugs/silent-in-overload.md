# Honest servers were flagged as silent in an overloaded lab

**Found by** the developer of [a million servers](../million-servers.md), and looked into by another engineer. Both were models.

**How it showed.** With 400 verifiers on 32 full cores, `regionlab fleet scale` had 6,287 of 200,000 honest servers flagged as silent. That run's logs were not at hand, so its cause is inferred from small ones.

**Method.** 500 servers, of which 494 are honest, had an interval of 10 s, on four crowded cores. Nodes were starved for a minute by SIGSTOP and SIGCONT in turn.
Every call and wait of every agent was traced. Each row is one run, before the fix below.

| Starved | The lab's turns | Most flagged | What their agents did |
|---|---|---|---|
| Coordinators run 50 ms in 200 | 2 handshakes, 12 connections | 351 | Of a mean silence of 48 s, they spent 45 waiting for the lab's turns. 347 had no failed call |
| The same | None | 0 | |
| The same again | None | 0 during the outage, and 69 some 17 s after its end | Their calls failed or hung, which led to the next run |
| Coordinators run 50 ms in 450 for 40 s, and the lab shares one core | None | 0 during the outage, and 277 some 23 s after its end | The lab was working off [14,700 descriptors](abandoned-handshakes.md). Meanwhile every coordinator told another process the time on a new connection, mostly in 50 to 90 ms |
| Two coordinators of three run 0.1 s in 1.6 | None | 0 | |
| Replicas run 0.2 s in 1.2 | None | 0, in the one status that was given | |
| All nodes run 0.1 s in 0.4 | None | 0 | |
| Coordinators run 150 ms in 950 | None | No status was given. All the time was listed as an outage | |

**Cause.** The lab. Its agents share one process and take turns, so when it is short of CPU they do not call. To the service that is a stopped agent, and it must be:
if it excused agents that it never hears from, a host could stop them all. The lab now says how many of the silent servers it had held back. Such a run still fails.

**A fault of the service, found by reading.** A coordinator that failed its own probe, as a starved one does, threw away its record of refusals. It assumed that another would serve, or that none would write uptime.
But an agent stays with a coordinator that answers, and takes a refusal for full verifiers to no other. So it could be refused for good while another coordinator wrote uptime. No run above was seen to show this.

**Fix.** Such a coordinator adds its refusals to the last uptime entry, and leaves that entry's times alone. What counts as a refusal is unchanged, so a host has no new way to an excuse.

| Not built | Why not |
|---|---|
| Keep the refusals until the probe passes | Servers are flagged meanwhile, and a statement may be signed |
| Count a challenge that took 3 to 5 s, when its agent has left, as refused | A host could bring that about with a new, intricate border. It was not seen to flag anyone |

**Tests.** `TestACoordinatorThatFailsItsProbeStillRecordsItsRefusals`, which failed before, and `TestRecordingARefusalIsNoUptime`. `TestAHostEarnsNoExcuse` now also runs with a failing probe.

**A second reading,** by a third model, found no fault. Its best lead was a probe that hangs: that uses up the tick's 2 s, so the write of the refusals fails too.
But they are put back, and the next tick makes no probe and saves them. `TestRefusalsAreRecordedAfterAProbeThatHangsForTheWholeTick` now holds that. The starved runs were not repeated.
