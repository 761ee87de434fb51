# Nothing reported that the ledger's time was behind

**Found by** a developer (a model), by reading.

**How it showed.** With most replicas' clocks behind, verdicts were dated early and gates found them stale, while `status` was healthy.

**Cause.** Only a time that is ahead of the verifiers' stops checks, and nothing else compared the two.

**Fix.** `status` names the leader, and exits with 3, if the ledger's time is over a minute behind most verifiers' clocks.

**Cost.** It does so too if those clocks are ahead, which harms nothing. No node can tell the two apart.

**Superseded.** Coordinators now [refuse early dates](../wrong-dates.md), and `status` gives their reason.
