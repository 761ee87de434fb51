# A restart during one reinstatement waits for the other suspended voter

- **Found by** a second tester of [suspensions](../suspended-voters.md), which was a model. **Open.** Nothing is lost, but the ledger stops until that voter starts or somebody forces it.
- **Shows:** two of five are suspended, and one of them returns. An active voter stops just as the leader proposes the reinstatement, or falls silent up to 300 ms before. Once the leader has stepped down, that voter's start waits for the other suspended one.
- **Cause:** an answer says only that its log has a change that does more than suspend, and the round then does without nobody.
- **A cure, not built:** an answer could name the voters that stay suspended in every change in its log. It widens rule 3, so it needs a reader and the long simulations.
- **Test:** `TestKnownARestartDuringOneReinstatementWaitsForTheOtherSuspendedVoter`.
