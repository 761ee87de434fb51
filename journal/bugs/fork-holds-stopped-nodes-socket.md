# A test could not bind the address of a node that it had stopped

**Found by** a developer (a model), once, in `TestAVerifierThatCannotListenLearnsTheCorrection`. The product is not affected.

**Cause.** The nodes of these tests run in the test's process, where other tests start children. A child holds every socket from its fork until it executes its program. Any test that restarts a node could fail so.

**Fix.** After it stops a node, the rig waits until no other process has a listening socket of the cluster. Beside two loops that fork, the test failed 6 of 36 runs before, and 0 of 36 after.

**Not used.** `syscall.ForkLock`, since the kernel lets the parent go on before it closes the child's descriptors.
