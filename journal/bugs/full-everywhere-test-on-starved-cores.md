# A test of the Go client failed on two crowded cores

**Found by** the lead (a model), in `make test` on two cores of a machine with a load of over 100. **Fixed.** The product is not at fault.

**How it showed.** `TestWhatIsFullEverywhereIsNotTriedElsewhere` counted 213 tries of 200 calls, once.

**Cause,** by reading. A client also moves a call from a coordinator that is silent for about 120 ms, and the test counts those moves as repeats after a refusal.

**Fix.** The test runs in fake time, with its coordinators on the network in memory. Its assertion is unchanged.
