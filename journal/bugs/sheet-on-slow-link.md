# `fleet enrol` gave up on a sheet that was still being sent

**Found by** an independent tester (a model) of the clients.

**How it showed.** A sheet of 1.4 MB needs 24 s at 512 kbit/s. The command failed, and curl did not.

**Cause.** The Go client's 15 s for a call included the sending of its body.

**Fix.** Each call also gets the time that its body needs at 64 kbit/s, up to two minutes in all.

**Cost.** A coordinator that hangs on a long body is left later.

**Test.** `TestALongBodyHasTimeToArrive`.
