# A thief's certificate followed a rotation of the authority

**Found by** the developer (a model) of the revocation fixes, by reading.

**How it showed.** The thief of a coordinator makes a certificate in another node's name, and writes it into that node's entry. In the rotation that should end the theft, both the node and the thief get a new one.

**Cause.** Any certificate in an entry could be renewed, and nothing compared the entry with the node.

**Fix.** Each certificate names the one that earned it. A check-in revokes all that are neither ancestors nor descendants of the one shown, so only one machine keeps the name.
We did not revoke all others at each renewal: a request that a stalled coordinator answers late would then end the certificate that the node has begun to use.

On a cluster, with a forged certificate in a verifier's entry, both machines renewed and then one was refused. In two runs of two that was the real node, which logged it.

**What is left.** The entry cannot say which machine is the operator's. If the thief's can still reach a coordinator and is the quicker, it keeps the name and the real node is locked out. The runbook looks for that.

No rule in the cluster can do better. The thief has the authority's key and writes the catalog, so it can leave any entry that an honest `nodes replace` or renewal would. After an honest one the old machine must be locked out, and every node reads the same bytes in both cases.
Revoking both lines of a forked entry would not help, since the thief would then replace the entry. Only the operator knows which machine is theirs, or a key that no coordinator holds, which every join would then need.

**Cost.** 74 bytes for each certificate on record.

**Tests.** `TestOnlyOneMachineFollowsARotationOfTheAuthorityInANodesName` and `TestALateCheckInWithAnOldCertificateEndsNoNewerOne`.
