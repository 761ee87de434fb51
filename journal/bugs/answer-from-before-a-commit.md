# Five replicas lost a committed entry when two were put back

- **Found by** random walks in the model of recovery (`lab/check/recovery` at 99dcf0a2), which was written to check another design. It was then played on the real `consensus.Node`. **Fixed.**
- **Showed:** b acknowledges an entry and its machine is put back. It asks its peers, and c answers. c then takes the entry, and the leader commits with b's old acknowledgement.
  The leader's machine is put back, and c is cut off. b hears the rest, closes its round on c's old answer, and is elected without the entry.
  Coordinators' marks would have stopped the ledger as rolled back, but the promise is that a minority of lost disks costs nothing.
- **Cause:** a round's answers are of different moments. The leader drops an earlier run's acknowledgements only when it hears of the new run, which c's next greeting tells it within 100 ms.
  The seeded simulation never put two machines back around so short a window.
- **Fix:** with five voters or more, a round that needs every voter closes only once each has answered twice in one run. All those runs were then alive at one moment, and had dropped the asker's earlier run.
  Fewer voters can lose only one disk, and both faults need two.
- **A wrong first fix:** ask twice, whatever the run. The model then lost a term: one peer caught up after its second answer, and another was put back before its own.
- **Cost:** one more round trip in such a recovery. No format changes.
- **Test:** `TestAnAnswerFromBeforeACommitDoesNotCloseARound` and `TestAVoterThatRestartsBetweenItsAnswersMakesAllAnswerAgain`.
