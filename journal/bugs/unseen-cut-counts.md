# A cut that no coordinator can attribute voids nothing

**Found by** an independent tester (a model) of verifiers' health. **Open.**

**How it shows.** All five verifiers report, are cut off from both coordinators for 6 s, and return. All count in a CONFIRMED. The round trips are true, and 0.4.0 does the same.

**Cause.** A coordinator that loses most verifiers at once blames none. When no peer has a finding either, `catchUp` forgets the gap.

**Not tried.** A coordinator cannot tell this from its own cut, which must void nothing. A cure needs the verifiers to say when they had no coordinator, in a new field of the beat.

**Test.** `lab/known/unseen-cut-counts.sh` is expected to fail.
