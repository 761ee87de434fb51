# A regulator kept an erased subject's expired lines

**Found by** a tester of retention (a model), on 0.8.0.

**How it showed.** Under a least age, once every verdict that was old enough had expired, an erasure in the feed had `up_to` 0. The reader kept all ten of the subject's lines.

**Cause.** The erasure's bound was the last old verdict that could still be read.

**Fix.** Expired verdicts are treated as those that a recovery has lost: `lost_up_to` reaches the last, and `kept_from_ms` spares the young. To raise `up_to` would have erased young lines where retention is shorter than the least age. Readers need no change.

**Test.** `TestAnErasureUnderALeastAgeCoversTheExpiredVerdictsThatAreOldEnough`.
