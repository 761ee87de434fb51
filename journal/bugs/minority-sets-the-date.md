# Two verifiers with wrong clocks stopped all checks once two others were down

**Found by** an independent tester (a model) of the core.

**How it showed.** Two of five verifiers' clocks were behind, and two others were stopped. Asks got retry-later, and not a verdict with `verifiers_down`.

**Cause.** The date was the median of the verifiers that were up. Two of those three were behind, so the ledger seemed ahead.

**Fix.** A verifier that is down keeps its vote, by its last beat. Such votes can only choose a later clock among those that are up, so a stale one cannot stop checks or supply a date.
A coordinator that starts later has no such votes, and cannot tell which clocks are wrong. It answers retry-later, and names the clocks.

**Test.** `TestVerifiersThatStopLeaveTheDateToNoMinority`. On a cluster with two clocks an hour behind, 0.5.0 answered retry-later, and both coordinators now give `verifiers_down`.

**What is left.** That later coordinator refuses checks, and so does any if every verifier that is up has a wrong clock. `TestKnownAMinorityOfWrongClocksSetsTheDateWhileTheOthersAreDown` shows both.
