# One verdict that was dated ahead held back the expiry of all after it

**Found by** a developer (a model), who wrote it into the manual. A reviewer (a model) showed it on a cluster.

**How it showed.** Every node's clock was 100 days ahead for one check, and was then corrected. A week later, under a period of two days, the ten verdicts before it had expired and the ten after it had not.

**Cause.** Only the start of a log can expire, and it ended at the first verdict whose date was too recent.

**Fix.** A verdict whose date is still in the future goes with the next one that is old enough. Whichever date was wrong, the clock that runs now has counted a whole period since that one. Least ages share the rule.
Noting "saved by now" in the catalog was rejected: clocks that were all behind for an hour would then delete rightly dated verdicts. [A date that has come](near-date-delays-expiry.md) is still believed.

**Cost.** One more search of the log's dates for each expiry.

**Test.** `TestADateInTheFutureHoldsBackNoOldVerdictAfterIt`, and the reviewer's script on a cluster.
