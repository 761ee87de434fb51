# Under a least age, the feed's erasure missed verdicts that a restore had lost

**Found by** a reviewer (a model), by reading, and the tester of the libraries (a model), on a cluster.

**How it showed.** The reader kept two whole verdicts that were old enough to be erased.

**Cause.** The feed passed on only part of the erasure's rule.

**Fix.** An erasure has `lost_up_to` and `kept_from_ms`. A higher `up_to` would make readers erase verdicts that the least age protects, and the service no longer knows the lost ones' dates.

**Cost.** A reader must be taught the two members. In Go that is `FeedErasure.Covers`.

**Test.** `TestAnErasureInTheFeedCoversWhatTheLedgersDoes`.
