# `backup --survivor` kept a longer log that the others had gone on without

**Ended** in release 0.8.0, when [the proof was deleted](../committed-is-final.md). Survivors' applied entries never conflict: see `TestOfTwoSurvivorsTheOneWithTheVerdictIsReadAndNeitherIsShutOut`. They still can after [a rollback of most replicas that nobody noticed](rollback-of-every-node.md), so `backup` keeps its refusals, and their two tests now play that. The rest describes release 0.7.0.

**Found by** an independent tester (a model), on a cluster.

**How it showed.** In both cases `backup` exited with 0, and a restore lacked five returned verdicts that a running survivor had.

- The folder had entries that a proof gave up, and was longer than the survivor's log. Nothing was added, and five challenges also had two verdicts.
- Two survivors ran. The one that had followed the proof restarted, met the one that had missed it, and shut itself out. `backup` read the other.

**Cause.** With no leader, `backup` compared logs by length, and did not look at a replica that was shut out.

**Fix.** It reads the term of each survivor's last applied entry, with requests that earlier releases answer too. It refuses a longer folder that ends in an earlier term than its source. It refuses a source if another replica of that history has applied later entries, shut out or not. Each refusal names the way out. This needs no coordinator.

**Wrong guess.** The second case was first put down to `withoutOvertaken`, which compared the replicas' current terms. The tester's logs showed otherwise. It now compares their logs' terms all the same.

**Cost.** With no leader, `backup` fails if one of several survivors cannot serve its last applied entry, until that replica is stopped.

**Limits.** Only applied entries are compared. The survivor that restarts still shuts itself out, and its status still advises moving its data folder aside. The refusal says to erase nothing.

**Tests.** `TestABackupOfEntriesThatWereGivenUpDoesNotPassForAShorterSurvivors`, `TestABackupDoesNotPassOverASurvivorWithLaterEntries` and `TestASurvivorThatMissedAProofIsNotReadBesideOneThatFollowedIt`.

`TestKnownASurvivorWithTheLaterVerdictsShutsItselfOut` is expected to fail.
