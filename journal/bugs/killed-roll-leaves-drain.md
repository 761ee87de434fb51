# A roll that is killed leaves its wave drained

**Open.**

**Found by** the tester of the operator's tools, a model, which showed it for a hang-up at 217042ec and named the wider case.

**How it shows.** `verifiers roll` is killed, or loses its network, during a wave. The wave stays drained until `verifiers undrain`. `status` lists it as draining, and exits with 0.

**Cause.** What to undrain is known only to the running command.

**What is left to try.** No fix has been tried. Give a roll's drain an owner and an end in the catalog.

**Test.** `TestKnownARollThatIsKilledLeavesItsWaveDrained` in `internal/node` is expected to fail.
