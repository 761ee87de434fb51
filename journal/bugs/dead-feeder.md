# The leader kept a dead follower as the feeder

**Found by** an independent tester (a model) of the ledger, with a rolling restart of three replicas, and with the loss of the two nearest of five.

**How it showed.** At 700 checks a second, no verdict was saved for 1.0 to 1.6 s.

**Cause.** A follower counted as late only against the progress of the others. Those that it fed could make none once it was dead, so it was never late.

**Fix.** A follower is late as soon as it is silent while another voter answers. That costs nothing that we could see, since the old rule gave the same answer whenever the others did move.

**Test.** `TestDeadFeedersAreReplacedThoughThoseTheyFedAreBehind` in `internal/ledger/consensus`.
