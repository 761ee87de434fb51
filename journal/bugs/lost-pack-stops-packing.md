# One lost pack stopped both followers' packing

**Found by** an independent tester (a model) of stored history.

**How it showed.** While a tenant repeated a read that met a lost pack, the followers packed nothing, and their logs grew.

**Cause.** Each failed read asked the peers for the pack. A replica pauses its packing for whoever copies its files, and did so even for a file that it lacked.

**Fix.** Only a part that was served pauses it.

**Test.** `TestAskingForALostPackStopsNoPacking`.
