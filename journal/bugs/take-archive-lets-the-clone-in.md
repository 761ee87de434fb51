# `take-archive` in the real ledger let a clone in

**Found by** an independent tester (a model) of the operator's tools, in 0.8.0.

**How it showed.** A file-by-file clone was running, fenced out, and had erased a subject. The operator ran `take-archive` in the real ledger, as `status` asked.
In 4 runs of 5 the clone then purged up to 200 returned verdicts from the only copy, or shut the real ledger out.

**Cause.** A claim names a turn and a history, and a clone shares the history. The holder tells the two apart, but one of an earlier turn counts for nothing.
So until a leader wrote the first holder of the new turn, anybody passed the fence. A refused leader looks more often than one that is not, so the clone was usually first.

**Fix.** Before the claim, the command puts a **taker**: an empty object whose name has the turn, and the leader's epoch and mark. While a turn has no holder, the taker stands in for one.
A log that lacks the mark is refused. One that has it in another epoch is treated as any restart is, which also covers a clone that is made just after the command.

Two other ways were rejected, unbuilt. A longer name for the claim is one that 0.8.0 refuses to read. A holder that the command writes can be replaced by a slow put of the earlier turn's leader.

**Cost.** One more object in the bucket, and one more listing for each look until the turn has a holder, which takes up to 10 s. If all replicas restart in those 10 s, a later erasure asks for `take-archive` again.
A replica of 0.8.0 ignores the taker, so a clone that runs 0.8.0 still gets in.

**Tests.** `TestACloneThatLooksFirstDoesNotGetTheTurnThatTheRealLedgerTook`, `TestACloneFromJustAfterATakeOverIsTreatedAsARestart`, `TestATakerThatMadeNoClaimKeepsNobodyOut`, and `lab/repro/operating/take-archive-lets-the-clone-in.sh`.
