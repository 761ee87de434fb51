# A resumed export spoilt a good file

**Found by** a tester of the clients (a model), on 0.8.0, in 3 runs of 3.

**How it showed.** A run that added an erased subject's verdict failed or was killed, and the signing key was revoked. The next run exited with 0, and the file no longer verified.

**Cause.** It went on with the `.part` file, whose redactions the revoked key had signed. Only this run's keys, and the main file's, were compared with those listed.

**Fix.** What earlier runs added is compared too, at the run's end, so that no revocation can come after the look. If it has such a key, the addition is dropped and made again in the same command.

**Test.** `TestAnAdditionThatARevokedKeySignedIsMadeAgain`.
