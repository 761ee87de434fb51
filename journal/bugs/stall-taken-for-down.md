# One stall made `apply` take working replicas for down

**Found by** `TestANodeThatIsReplacedStaysUntilTheNewOneWorks`, which failed now and then on starved cores.

**How it showed.** With the test paused for up to 0.9 s every second or two, one run in twenty ended with `apply` telling the operator to start three replicas that were running.
By the code, a replica that is being replaced could also be removed before its successor worked, since `apply` does not wait to remove one that is down.

**Cause.** A replica had one chance of 500 ms to say how it was, and a stall of the asker counted against it too.

**Fix.** A replica that is still connected when its time is up is asked once more.

**Cost.** `status` takes 500 ms longer while a replica is frozen and its connection has yet to end.

**Test.** `TestAReplicaThatStallsOnceIsNotTakenForDown`.
