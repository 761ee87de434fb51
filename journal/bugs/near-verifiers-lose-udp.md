# A town's loss of UDP is held against its servers

**Open.**

**Found by** the tester of watched servers, a model, on real processes at 217042ec.

**How it shows.** One town's verifiers lose UDP while others still cover the region. No outage is open, and honest servers get slow slots.

**Cause.** The coordinator asks whether the verifiers that it would pick now have lost UDP. Once their loss is known, it picks others.

**What is left to try.** No fix has been tried. Excuse a check by the verifiers that it named, from the start of their loss.

**Test.** `TestKnownALossOfUDPIsNoOutageWhileOtherVerifiersCoverTheRegion` in `internal/node` is expected to fail. It shows the missing outage, and runs no agent.
