# A coordinator that was starting told the leader no marks

**Found by** an independent tester (a model) of clients' records.

**How it showed.** The replicas' machines were put back, and a coordinator with the lost verdict's mark on its disk started after the election. While it waited for a witness, another coordinator signed that verdict's number again.

**Cause.** Marks reached a leader only with requests, and a coordinator makes none until it has heard a witness. The same held after an absence.

**Fix.** Until a request has been carried out, and during an absence, it sends the leader its marks every 100 ms. The tester's script then held in its four modes.

**Test.** `TestAClientThatIsStartingTellsTheLeaderItsMarks`.
