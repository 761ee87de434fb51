# Restarting a coordinator hides a cut of all verifiers

**Found by** an independent tester (a model) of the core. **Open.**

**How it shows.** All verifiers are cut off from both coordinators for 5 s, and one coordinator restarts as the cut heals. It answers a challenge from before the cut with CONFIRMED, while its peer discards every report of a twin challenge. The round trips are true, so no cheater gains.

**Cause,** by reading. While all verifiers are silent, the peer is in its grace period, and lists them only as `Unheard`. `Learn` in the roster throws that away, and a starting coordinator has no earlier beat by which to see a gap. The peer's findings come after the verifiers' streams have begun.

**No fix has been tried.** `Learn` could take a verifier that a running peer calls `Unheard` as lost until its first beat.

**Test.** `lab/known/restart-hides-cut.sh` is expected to fail.
