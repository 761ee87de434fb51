# One rule for a leader that cannot do its job

**The problem.** Three places handed the lead over, each for its own job and to whoever was next, at most every 10 s. Two jobs had no such place: reading the log, and the backup.
Testers showed both. A leader with a bad file kept the lead while audits failed, and one whose clock was 20 minutes off kept it while the bucket refused it.

| Option | Why, or why not |
|---|---|
| Add two more such places | When the bucket is down for all, the lead would go round every 10 s. And the choice of the quickest replica, or an operator's, would bring it straight back |
| The leader asks its followers when a job fails | It needs no new format, but the next leader knows nothing, and hands back |
| Compare the leader's failing backup with the followers' periodic look | They are different tests. A bucket that refuses every write would pass for the leader's fault, and a look can be 20 s old |
| **Every replica makes the same test, and announces what it could not do** | Chosen |

`placement/duties.go` has the rule. Replicas are ranked by what they can do before they are ranked by speed, so the lead does not come back to a faulty one.

The test of the archive reads its claim and holder, and sends a put whose condition cannot be met. That shows whether the key may write, and changes nothing, so a rehearsal may make it too. It runs every 2 s, and only while something hints at a fault.
A difference there must last 10 s. By arithmetic, with half of all requests failing for everybody, 5 s would have moved the lead about every two minutes.

**Cost.** The backup stands still for about 13 s before such a leader hands over. Until cluster version 5 nobody can announce, so the archive alone moves no lead, and the other jobs move it blindly as before.

**Left.** A leader whose link to the bucket is only too slow for the load passes the test, and keeps the lead. A full disk keeps its own rule, which also needs a majority with room.
