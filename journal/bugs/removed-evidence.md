# A removed server's evidence was kept for only a day

**Found by** the developer (a model) of the fixes to watched servers, by reading.

**How it showed.** A server that was `outside` was removed, and enrolled again a day later with no flag. After ten intervals away, its first check that proved nothing ended the flag too. A tenant that had removed 100,000 others lost the evidence at once.

**Cause.** Its memory was dropped after a day or when there was no room, and the time away counted towards the lapse of a proof.

**Fix.** A memory that holds evidence is kept, and its proofs are moved on by the time away. When there is no room, those without evidence go. An index by name was not built, since 0.4.0 would not erase it after going back.

**Cost.** Enrolling a new name makes up to 32 more reads. At first a tenant's 100,000 memories were still a limit, past which the evidence against the first removed went.
Now none goes. Instead a tenant that has over a million removed servers with evidence can add no server until it has erased some, as `TestNoServerIsAddedWhileTooManyRemovedOnesHaveEvidence` shows.

**Test.** `TestARemovedServersEvidenceStaysWithItsName`, `TestRemovingOtherServersPushesOutNoEvidence`, and the model's absences of 25 hours.

**A fault of that fix,** found by its author (a model), by reading. With 100,000 memories that had evidence, each edit searched them all for one to drop. It then dropped the one that had just been removed, so a REJECTED that was saved a moment later had no name to stay with.
Room is now made when the servers are compared, which reads those memories anyway, and never from a server whose verdicts may still come. So memories without evidence can exceed the limit for ten minutes. `TestARejectionJustAfterARemovalIsKeptHoweverManyOthersAre` shows it.
