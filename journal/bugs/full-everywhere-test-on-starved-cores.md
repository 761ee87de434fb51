# A test of the Go client failed on two crowded cores

**Found by** the lead (a model), in `make test` on two cores of a machine with a load of over 100. **Open.**

**How it showed.** `TestWhatIsFullEverywhereIsNotTriedElsewhere` counted 213 tries of 200 calls, once.

**Cause,** by reading. A client also moves a call from a coordinator that is silent for about 120 ms, and the test counts those moves as repeats after a refusal.

**Not changed.** A sound test needs fake time, and so coordinators on an in-memory network, which the client's tests do not have.
