# A late expiry was cut on a read that had failed

**Found by** a reviewer of the design (a model), by reading.

**How it showed.** With the bucket down, a late expiry could take in verdicts from after the restore.

**Cause.** An error counted as "no later verdict".

**Fix.** Only a pack that has gone does. After any other error that expiry is left out, and the tenant's next one takes its place.

**Cost.** Those verdicts expire later.

**Test.** `TestALateExpiryIsNotCutOnAReadThatFailed`.
