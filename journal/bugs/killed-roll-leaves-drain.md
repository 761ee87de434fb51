# A roll that was killed left its wave drained

**Found by** the tester of the operator's tools, a model, which showed it for a hang-up at 217042ec and named the wider case.

**How it showed.** `verifiers roll` is killed, or loses its network, during a wave. The wave stays drained until `verifiers undrain`. `status` lists it as draining, and exits with 0.

**Cause.** What to undrain is known only to the running command.

**Fix.** From cluster version 3, a roll's drain is a lease in the catalog, which the coordinators end a minute after the wave's `--timeout`. A roll undoes only leases, and an operator's drain replaces one.
So a roll also no longer undoes a drain that somebody made during the wave, which a reviewer had found.

**Cost.** A verifier that a killed roll left down is reported as down once the lease ends.

**Tests.** `TestTheDrainOfARollThatIsKilledEndsByItself` and `TestADrainDuringAWaveOutlastsTheRoll` in `internal/node`.

**A bug of the fix,** found by a tester (a model). A roll that was suspended beyond its lease restarted a verifier in service. It now looks first (`TestARollRestartsNoVerifierWhoseDrainHasEnded`).
