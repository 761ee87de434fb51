# A statement's period ended in the future

**Found by** a reviewer (a model) of old leads, with all clocks a day ahead for 20 s.

**How it showed.** Once the clocks were right again, a statement without `--to` ended a day after its signing.

**Cause.** Time that has been counted stays so, or a signed past could change. A statement that ends now ended where the count had come to.

**Fix.** No statement is signed that ends over 5 s after its signing. The refusal says how far the count has come. A day is kept as sums, so it cannot be cut at the true time.

**Cost.** Until the true time has caught up, a statement must end at a past midnight.

**Test.** `TestNoStatementEndsInTheFuture`. It also held on a cluster whose clocks had been ten minutes ahead.
