# A change of region flags an honest server with slow answers

**Open.**

**Found by** the tester of watched servers, a model, on real processes at 217042ec.

**How it shows.** A server with data is promised to a smaller region, which its two witnesses are outside. It is too near the border to be confirmed, and every slot counts as slow.

**Cause.** Its witnesses are kept under the new region. A verifier outside is given no limit, and its report is then taken for a missing one.

**What is left to try.** No fix has been tried. Let a verifier with no limit take no part, and drop the witnesses at a new region or border.

**Test.** `TestKnownWitnessesOutsideANewRegionMakeEverySlotSlow` in `internal/worker/watch` is expected to fail.
