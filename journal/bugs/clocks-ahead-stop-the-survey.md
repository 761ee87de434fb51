# Clocks that were briefly ahead stopped the survey for as long

**Found by** a tester of the core, a model, on real processes at 217042ec.

**How it showed.** All wall clocks were three days ahead for 10 s. Every verifier was then due in 72 hours, and one that moved 2,000 km stayed `active`.

**Cause.** The survey believed any date of an appointment.

**Fix.** An appointment that is further off than its own wait allows is due at once.

**Cost.** One more survey of the fleet after clocks are set back. By reading, clocks that are a day ahead also end every dispute early. That has not been shown or fixed.

**Test.** `TestClocksThatWereAheadPostponeNoSurvey` in `internal/coordinator/survey`.
