# An expiring admin key made a key that lasted

**Found by** an independent tester (a model), on a cluster.

**How it showed.** A key that it had made worked after its own end.

**Cause.** Nothing compared the two.

**Fix.** It is refused any key that would outlast it, and a new recovery key. To shorten a tenant's key in silence would have stopped that tenant later.

**Cost.** Such a key must give `--expires`. A node that it has admitted stays.

**Test.** `TestAnAdminKeyMakesNoKeyThatOutlastsIt`.
