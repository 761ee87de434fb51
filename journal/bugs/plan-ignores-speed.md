# `plan --verifiers` ignored the cluster's speed

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** In a cluster whose `speed` is 300, the same verifiers confirmed 18.1% as those in service, and 41.5% from a file.

**Cause.** The command took the cluster's speed only together with its verifiers.

**Fix.** It takes it whenever it asks the cluster for a region too. With files alone it asks no cluster, and uses the default.

**Cost.** One more request.

**Test.** `TestAPlanForAStoredRegionHasTheClustersSpeed`.
