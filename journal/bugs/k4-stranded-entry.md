# A stranded entry gives a second verdict after a rollback that nobody notices

**Found by** its author, by reading, and shown on a cluster by an independent tester (a model).

**How it showed.** A leader was cut off with a verdict in its log. The others returned another for that challenge, and were then put back with every coordinator and verifier. The stranded one was signed.

**Cause.** The ledger keeps the best log's tail.

**The earlier argument** was that the nodes hold just the same if that verdict was returned, and one follower and its coordinator were put back. A second developer (a model) broke it: that is so only because the leader kept no record of its commits.

**Fix.** From cluster version 3, a leader syncs each commit of verdicts to `ledger-commits` before it applies them or tells a follower to. If it wins an election after most replicas have restarted, it asks every voter where its log ends, and drops the verdicts that it has not noted and that no other has. The second condition keeps a returned verdict if the leader's own machine was put back.

**Cost.** One more sync, in series, for each commit of verdicts. A sole replica makes none.

**Wrong guesses.** The note first went into `ledger-progress`. It then waited behind the log's next write, and two tests of slow disks failed. So it has its own file and writer.
A start also committed up to the note. Two scripted tests of forces then failed, and the fix does not need that, so it was taken out.

**Open.** With five replicas, a follower can be cut off with the leader. Its copy looks like that of a returned verdict whose leader and other follower were put back. To tell them apart, a majority would have to note each commit, in a second round trip. That was not built.
The tail is also kept if the note is damaged, if a change of members is pending, or if a voter falls silent during that election.
With an archive in reach, [the backup stops such a ledger](rollback-of-every-node.md) if it has any of the lost verdicts.

**Tests.** `TestALeadersStrandedVerdictDoesNotOutliveARollback`. `TestALeaderKeepsItsLastVerdictThroughARollbackOfItsFollowers` and those in `consensus/stranded_test.go` guard the other side.
`TestKnownAVerdictThatIsStrandedOnTwoOfFiveOutlivesARollback` is expected to fail.
