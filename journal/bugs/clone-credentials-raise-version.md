# An upgraded clone's credentials finish the real cluster's upgrade

**Open.** No fix has been built.

**Found by** a reviewer of upgrades, a model, by reading.

**How it shows.** A clone finishes an upgrade, and one of its replicas' or coordinators' folders is then used in the real cluster. That raises the real cluster's version for good, and shuts out its nodes until they are upgraded.

**Cause.** A leader raises its log to any version that a replica or coordinator has heard of. It must, since a force or a restore can take a log back to before a finish, while that node already writes the new formats.

**Why the leader cannot tell.** In both cases the node has the same keys and a later version, and the log lacks the raise. The only difference is which copy the operator calls real.
A leader could refuse such a node while it hears one that is too old, but a real recovery would then wait for a person.

That was tried on paper, and is no cure. The real cluster's older nodes may be down, or be verifiers, which no replica hears. And once every node runs the new release, nothing is refused, and the raise still ends the way back.

**Test.** `TestKnownAnUpgradedClonesCredentialsRaiseTheRealClustersVersion` is expected to fail.
