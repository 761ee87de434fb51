# Two invitations joined two metros, and ended all checks

**Found by** the author of the rule for suburbs, and shown on a cluster by its second reader (both models).

**How it showed.** Two of a region's three metros were 60 km apart. Verifiers were invited in two towns between them, and then both joined. The two metros became one, and every ask got `no_coverage`.
With the first join before the second invitation, that invitation was refused. The script is `lab/repro/carried/two-invitations-join-metros.sh`.

**Cause.** An invitation, a move and `upgrade finish` were weighed only against the verifiers that had joined, and a join is not weighed.

**Fix.** Each is also weighed with the verifiers whose invitations are open. A join is still never refused for this, since it may be what mends the cluster.

**Left.** Two invitations that reach different coordinators in the same instant do not see each other. Nor is every subset of the open ones tried. Removing one of the newcomers parts the metros again.

**Test.** `TestOpenInvitationsCountTowardsJoiningMetros`.
