# After a pause of 2 s, a busy Java client got no more verdicts

**Found by** the tester of the libraries (a model), on a cluster.

**How it showed.** A backend made 600 checks a second, and both coordinators paused. It had no verdict for the next 30 s, while others were served.

**Cause.** The end of a try closed its connection, and the next try opened another. So many handshakes ran at once that none ended within a try.

**Fix.** `Pool` lets at most 16 requests to a coordinator open a connection at once. A request outlives its caller by 3 s, so its connection is kept. A try's time runs from when it is sent. HTTP/2 was not tried.

**Cost.** A sudden rush waits for connections to be made 16 at a time. One client has at most 1,024 requests at each coordinator.

**Test.** `ClientTest.aSilentCoordinatorCausesFewHandshakesAndIsUsedAgain`.
