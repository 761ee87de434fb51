# `--where` left out a feature for its spelling

**Found by** the tester of the clients (a model).

**How it showed.** `--where state=CO` left out a zone with `"CO "` or `Co`, and `fips=8` one with `8.0`. A bettor there passed.

**Cause.** Values match exactly, and nothing looked at what was left out.

**Fix.** The file is refused if a feature would be chosen but for case, accents, spaces, invisible characters or a whole number's zeros, or for the case of the property's name.
Matching loosely would have changed the hash of some borders with no word.

**Cost.** Two places whose names differ only so must be chosen by another property. `Colorado` for `CO` is still another value.

**Test.** `TestAFeatureIsNotLeftOutForItsSpelling`.
