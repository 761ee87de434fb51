# Sixteen servers were flagged, and the log had a REJECTED for fifteen

**Found by** a developer (a model), in a run of the testers' scripts. It was taken for a lost verdict, and is a fault of the script.

**How it showed.** Sixteen servers abroad were checked once each while a list of 9,000 was saved. Both coordinators flagged 16. The log and the statement had 15 outside.

**Cause.** On busy cores a follow-up is slow. It repeated in 1 run of 6, and in most runs when three shared three cores. In each run that was looked at, the log had all 32 verdicts: a check and a follow-up for each server.
The odd server's follow-up was INCONCLUSIVE, with discs of 820 to 2,400 km where the border is about 840 km away. Its first check had proven it away from its site, so it was rightly flagged, and not `outside`.
The script compared the number of flagged servers with the number of rejected ones.

**Fix.** The script compares the names that are `outside` with those that the log rejects, and requires each agent's verdict in the log. It held in 3 runs of 3 on one core, where only 11 or 12 servers were rejected.
A first version also required a flag on all sixteen. On one core some checks have discs of 8,000 km and prove nothing, so that was wrong too.

**Two other scripts** that failed their set-up were traced at the same time.

- One needs a REJECTED from a place that is barely provable. On busy cores every check is INCONCLUSIVE, with `rests_on_one_verifier` or `too_slow`, so the server is `not_at_site`. It holds on idle cores.
- One took a status that shows all 9,000 servers to mean that the list was saved. A status shows the whole list from its acceptance, and edits get retry-later until another coordinator has finished it. That took 14 s more, and the script holds once it retries.
