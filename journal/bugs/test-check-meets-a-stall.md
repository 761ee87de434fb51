# A test's one check got no verdict on a busy machine

**Found by** CI, once, in `TestChecksOutliveTheWorkerAndTheWorkerDoesNotOutliveThem` under the race detector, beside other work. Its coordinator has one core.

**Likely cause.** The test did not print the answer. Sixty busy loops on four cores did not bring the failure back in ten runs. A pause of the coordinator of 0.5 to 4 s did, in four runs of four.
The ask then gets retry-later until the verifiers have been heard again, as it must, and the test took that for a failure.

**Fix.** The check of the test's set-up, which is the one that failed, asks again after that one refusal, up to three times. That covered pauses of up to 2 s, and not one of 4 s. The test now prints any refusal.

A first fix did so for every check of every test. A second reader (a model) found that it would hide a stall that a stopped worker had caused. So the later checks are as they were, and such a pause would still fail them.
