# A flood of hellos held a verifier's reports back

**Found by** the test of cells, whose first model of a flood failed now and then, and was made easier. An engineer (a model) traced it.

**Cause.** While packets kept coming, reports were sent only in batches of 32. When nearly all hellos are refused, a batch takes longer to fill than provers wait. A repeated hello that crossed its refusal was also refused again.

**Fix.** Reports wait for at most 5 ms, and a refusal counts from when it leaves.

**Tests.** Those of `internal/verifier/flood_test.go`, with two planted bugs. The test of cells plays its first model again, beside the second.
