# A reader waits out a coordinator that is cut off

- **Found by** a developer (a model), in `many-tenants` [on machines](../peak-on-machines.md). **Open.** It costs time, and loses nothing.
- **Shows:** a feed's request is at a coordinator when that is cut off. The Go client tries another only after 15 s.
- **Cause:** only calls that count as safe to repeat leave a coordinator whose pings have stopped. Reads do not count so.
- **Not tried:** counting them. A large page on a slow link can hold pings up too, and would then be begun again for ever. So it should leave only while nothing of the answer comes.
- **Test:** `TestKnownAFeedsReaderWaitsOutACoordinatorThatIsCutOff`.
