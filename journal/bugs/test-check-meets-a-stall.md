# A test's one check got no verdict on a busy machine

**Found by** CI, once, in `TestChecksOutliveTheWorkerAndTheWorkerDoesNotOutliveThem` under the race detector, beside other work. Its coordinator has one core.

**Likely cause.** The test did not print the answer. Sixty busy loops on four cores did not bring the failure back in ten runs. A pause of the coordinator of 0.5 to 4 s did, in four runs of four.
The ask then gets retry-later until the verifiers have been heard again, as it must, and the test took that for a failure.

**Fix.** The tests' `Check` asks again after that one refusal, up to three times. Any other refusal still fails, and this test now prints it.

With pauses of 0.5, 1 and 2 s it then passed. After one of 4 s the refusal outlasted the three repeats, so the test still fails there.
