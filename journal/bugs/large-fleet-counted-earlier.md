# A large fleet's days passed for those of release 0.5.1

**Found by** a reviewer (a model), by reading, and shown in a test by a developer (a model).

**How it showed.** Before the upgrade from 0.5.1 is finished, a progress of over 6 MiB is stored only in that release's form. Its day was then listed under `counted_earlier`, although this release had counted all of it.
By reading, such a day could also be [counted again after it was signed](rewinding-changes-signed-days.md), if clocks leapt in it.

**Cause.** That form left out the day's rules, to look as if 0.5.1 had written it. A smaller progress is stored in both forms, and read from the newer.

**Fix.** The rules are kept. Release 0.5.1 ignores the member, and drops it if it goes on counting.

**Cost.** None.

**Test.** `TestADayOfAFleetThatIsStoredOnlyInTheLegacyFormIsNoEarlierReleases`. The helper that stands in for 0.5.1 now drops the member itself.
