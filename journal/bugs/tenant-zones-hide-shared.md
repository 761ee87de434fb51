# One zone of a tenant's hid all of the operator's

**Found by** the tester of timing and false passes (a model), on a cluster. The manual had admitted it.

**How it showed.** After a tenant uploaded its office as a zone, a bettor in the operator's zone was `proven_clear`.

**Cause.** The catalog gave the tenant's zones or else the shared ones.

**Fix.** The two are joined into one stored shape, so challenges, records and `verify` keep their formats. A tenant's upload joins at once. After the operator's, or an upgrade, coordinators do it, and that tenant's asks get retry-later until then. Refusing the tenant's upload would not have helped when the operator's comes second.

**Cost.** Each join takes room of the tenant's, and has a new hash, which a gate that lists `zonesHashes` must be given. A coordinator of 0.6.0 goes on as before.

**Test.** `TestATenantsZonesNeverHideTheSharedOnes`.

**A bug of the fix** was [one limit for both sets](tenant-blocks-shared-zones.md).
