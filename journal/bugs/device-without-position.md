# A device with no position was signed as being at 0,0

**Found by** an independent tester (a model) of the clients.

**How it showed.** An ask with `"device": {"accuracy_km": 0.05}` got a verdict that stated the position 0,0.

**Cause.** A member that is missing decodes as zero, and only a point that was given had a guard. The same held for a device's `accuracy_km`, a server's `position`, the least age's `days`, an agent's `now_ms` and the `signatures` of endorsements.

**Fix.** A field whose zero is a valid value is tagged as required, and the decoder refuses a body without it. That replaces the guard for points.

**Cost.** Each body is scanned a second time.

**Test.** `TestTheServerKeepsToTheDescription` sends a good request without each member that the description requires, and fails if one was not tried.
