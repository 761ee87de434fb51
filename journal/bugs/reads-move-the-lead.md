# Audit reads can move the lead when the leader's link narrows

**Found by** an independent tester (a model) of overload, once. A reviewer (a model) repeated it. **Open.**

**How it shows.** Eight readers paged through the log, and the replicas' links fell from no limit to 1 MB/s. The lead moved once in each of three runs, and stayed in one with no readers.
In the two runs that were timed, no ask was refused and no read failed, and for a second or two a tenth of the verdicts took over 0.3 s.

**Cause.** Inferred, not traced. A page is sized by the rate at the time of its read, and goes out whole. Those that were sized before the fall hold up the leader's heartbeats.

**Why it is open.** No fix was tried. Pages that are always small enough for any link would slow every export.

**Test.** `lab/known/reads-move-the-lead.sh` is expected to fail.
