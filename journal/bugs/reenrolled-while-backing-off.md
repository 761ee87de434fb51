# A server that was enrolled again with a shorter interval was flagged as stopped

**Found by** an independent tester (a model) of the clients.

**How it showed.** Its agent ran throughout. It was `silent` before the agent had learnt of the interval, and the statement had an incident.

**Cause.** A refused agent paused for up to four minutes, and the service expected it when its check had been due.

**Fix.** A refused agent asks again within 50 s, and the service gives it a minute from the return.

**Cost.** A removed server's agent asks as often as an enrolled one.

**Test.** `TestItSoonLearnsThatItIsEnrolledAgain` and `TestAnAgentThatWasRefusedHasTimeToLearnOfAShorterInterval`.
