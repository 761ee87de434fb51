# Rotations and moves of verifiers were weighed only by the command

**Found by** an independent tester (a model) of the operator's tools, as a lead.

**How it showed.** Two `nodes rotate` at once both passed, and took two verifiers of five out for 30 s. A change of position just after a drain left three in service.

**Cause.** Only the command looked, before it asked. A verifier that had been told to rotate also counted as in service until it had done so.

**Fix.** The service weighs both in turn with drains and removals, unless it is given `force`. No guard counts on a verifier that is to replace its key.
Shares, and changes of metro or address, are still weighed only by the command: a plan's edits are sent one by one, and may be safe only together.

**Cost.** The two calls can now be refused. The `--force` of 0.5.0's command does not reach the service, so forcing either needs the new command.

**Test.** `TestTheServiceWeighsRotationsAndMoves` in `internal/node`, and `TestAVerifierThatIsToReplaceItsKeyIsNotCountedOn` in `internal/worker/admin`.
