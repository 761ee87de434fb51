# The console adds up two regions of one name

**Found by** an independent tester (a model) of the console. **Open.**

**How it shows.** The operator's table has one row for a shared region and a tenant's own of the same name. One's good figures can hide the other's alert.

**Cause.** `history.of` adds up all tenants' counts by the region's bare name.

**Test.** `lab/known/console-regions-of-one-name.sh` is expected to fail.
