# `take-archive` failed although it had worked

**Found by** the drill `mixed`, once, on four crowded cores. The command made its claim, and 30 s later said that the replica did not see it.

**Likely cause,** by reading. Each of a replica's chores keeps its last failure until its next try ends. After a restore that try has a backlog, and meanwhile `status` still showed the refusal from before the claim.
The failure was not reproduced.

**Fix.** A successful look at the claim drops those refusals. `TestAClaimEndsEarlierRefusalsAndNoOtherFailure` tests only that step.
