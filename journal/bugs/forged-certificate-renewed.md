# A thief's certificate followed a rotation of the authority

**Found by** the developer (a model) of the revocation fixes, by reading.

**How it showed.** The thief of a coordinator makes a certificate in another node's name, and writes it into that node's entry. In the rotation that should end the theft, both the node and the thief get a new one.

**Cause.** Any certificate in an entry could be renewed, and nothing compared the entry with the node.

**Fix.** Each certificate names the one that earned it. A check-in revokes all that are neither ancestors nor descendants of the one shown, so only one machine keeps the name.
We did not revoke all others at each renewal: a request that a stalled coordinator answers late would then end the certificate that the node has begun to use.

On a cluster, with a forged certificate in a verifier's entry, both machines renewed and then one was refused. In two runs of two that was the real node, which logged it.

**The thief could still be the one that keeps the name.** It has the authority's key and writes the catalog, so it can leave any entry that an honest `nodes replace` or renewal would. No rule in the cluster can tell the two apart.
The runbook told the operator to look for a node that could not check in. That is not enough: a node may be switched off, or be checking in with the thief, and every command still succeeded.

The first argument ended there, and held that nothing could be done. Another developer (a model) pointed out that the operator can tell, and only lacked a way to say so.
`nodes fingerprint` now prints the certificate that each of the operator's own machines holds, and `nodes verify` fails unless every entry uses one of those and the old authority is revoked. The runbook does not go on until it passes.
By then the rule above has revoked every other line of certificates.

**What it rests on.** The thief can no longer reach the replicas, which is the runbook's first step, and has no hold on the operator's other machines.

**Wrong guess.** That the cluster could hold up the revocation while a refused machine knocks in a node's name. The thief could then knock in any name, and keep its stolen authority trusted.

**Cost.** 74 bytes for each certificate on record.

**Tests.** `TestTheRunbookForATheftDoesNotEndWhileAThiefHasANodesName`, `TestOnlyOneMachineFollowsARotationOfTheAuthorityInANodesName` and `TestALateCheckInWithAnOldCertificateEndsNoNewerOne`.
