# A change of terms flags an honest server with data and a 5 s interval

**Found by** an independent reviewer (a model) of the fixes to watched servers. **Open.**

**How it shows.** The tenant's `fresh_seconds` changes. The server is `silent` for some seconds, and its statement has an incident. 0.4.0 did not do this. By calculation, intervals from 10 s are safe.

**Cause.** A slot whose moment is within 5 s of such a change gets no challenge, and that is not recorded as an outage. At this interval a slot is the whole interval.

**Test.** `lab/known/short-slots-flagged.sh` is expected to fail.
