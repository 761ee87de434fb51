# On four cores, 400 verifiers do not get back to restarted coordinators

**Found by** a reviewer (a model), in trying [a lead about flags](../leads.md). **No longer seen.** It may have been new in 0.5.0.

**How it shows.** `taskset -c 0-3 regionlab fleet --share 0.05 --interval 25s --slow 4 --play outage` kills all coordinators for 52 s. After their return the cores had no idle time,
TLS handshakes and heartbeat streams timed out, and hardly a server was confirmed. That lasted until each of three runs ended, one to two minutes later. No honest server was seen flagged.
0.4.0 recovered within an interval in one run. While the coordinators were down it left about 70% of the cores idle, where 0.5.0 left about 45%. Other work shared the machine.

On four cores with little else on them, 0.4.0 and 0.5.0 then ran once each, and both had 389 honest servers confirmed an interval after the return. So the crowding is a part of it.
Both flagged only four of the five misplaced servers at that small scale, which was not looked into.

**Cause.** Not known. All nodes share those four cores, so verifiers that have machines of their own may not show it.

**Test.** None. The command takes three minutes.

**Since then,** [a cheaper fleet](../fleet-cost.md) has cured [a similar failure](../handshake-storm.md). One run for 0.8.0, on four cores that a linter shared, had 390 honest servers confirmed an interval after the return. So it did not show. Four of the five misplaced were flagged again.
