# Clocks that are slow with every coordinator's are never found

**Open.**

**Found by** earlier work, which listed it as a known issue. The tester of timing, a model, showed it on real processes at 217042ec.

**How it shows.** Four of five verifiers and both coordinators lose 7%. A bettor outside is still CONFIRMED after 50 s, and `status` is healthy.

**Cause.** Verifiers' raw clocks are compared only with each other and with the coordinators' raw clocks.

**What is left to try.** No fix has been tried. Wall clocks and the replicas' clocks could be witnesses too. A time daemon may slew a good machine's wall clock by a tenth, so one of those alone proves nothing.
A verifier that reports the longer of a trip's times by its two clocks would need no proof.

**Test.** `TestKnownClocksThatAreSlowWithTheCoordinatorsAreNotFound` in `internal/coordinator/roster` is expected to fail.
