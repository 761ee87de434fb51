# With both followers full, a coordinator that started could not read

**Found by** an independent tester (a model), on a cluster.

**How it showed.** A check got retry-later, and the coordinators restarted. They never opened their ports.

**Cause.** A coordinator that starts must commit an entry. That stood behind the check's verdict, which the followers refused.

**Fix.** Replicas announce that they are full, and a leader adds no verdict that no majority has room for. Followers take what was already on its way after 2 s, within half of their room. A list of coordinators is never refused.

**Cost.** One byte in a full replica's announcements, from cluster version 3. A verdict that is on its way as most disks lose their very last byte still holds a start up.

**Test.** `TestACoordinatorThatStartsBesideFullFollowersCanRead`.
