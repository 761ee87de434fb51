# A well verifier stayed away for up to 23 s after a cut

**Found by** reviewers of roll calls and of rests, both models.

**How it showed.** After a cut during its handshake, or several cuts in a row, a verifier came back 10 to 23 s late.

**Cause.** It took both for a busy coordinator. So it gave the handshake up to 20 s, and doubled its pause each time.

**Fix.** A busy coordinator's machine still answers. During a handshake the kernel now probes it, and gives up after 3 s of silence. An attempt to connect that gets no answer resets the pause.

**Cost.** One empty segment a second while a handshake waits.

**Tests.** `TestTheKernelEndsAHandshakeThatIsCutOff` and `TestCutsInARowDoNotKeepAVerifierAway` in `internal/protocol/beat`.
