# A tenant's zones blocked the operator's, and the operator's stopped a tenant

**Found by** two testers, both models, who tried to break [the joining of zones](tenant-zones-hide-shared.md). It was never released.

**How it showed.** A tenant with 1,999 zones, even a closed one, kept the operator from adding a second shared zone. One that had over 2,000 with the shared ones before the upgrade got `conflict` for every ask, while `status` was healthy.

**Cause.** The joined set had the limit of one file, so two owners drew on one allowance.

**Fix.** Each may upload 2,000, and a joined set may have 4,000. Any two sets can now be joined, so both refusals are deleted.

**Wrong guess.** The first fix refused the operator's upload. That only moved the harm, and could not cover zones from before the upgrade.

**Cost.** 0.6.0 cannot read a set of over 2,000. So during an upgrade, only upgraded coordinators can judge such a tenant's new challenges, and its verdicts need this release's `verify`.
Waiting for cluster version 3 would have refused all of its asks until then.

**Test.** `TestATenantAndTheOperatorMayEachHaveAFullFileOfZones` in `internal/cluster/catalog`.
