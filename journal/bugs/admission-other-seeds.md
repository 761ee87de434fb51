# Admission's simulation fails with other seeds

**Found by** a reader (a model) of admission's tests. **Open.**

**How it shows.** With `-seed` from 1 to 8, `TestAPauseIsAbsorbed` fails five times, and three other tests once or twice.

**Cause.** Not known. Either the limiter or the tests' limits fit only the default seed.

**Test.** `lab/known/admission-other-seeds.sh` is expected to fail.
