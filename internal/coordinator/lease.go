package coordinator

import (
	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/protocol/challenge"
)

// keyHashDigits is how much of an API key's hash a token has. Keys that share so much only lose more challenges.
const keyHashDigits = 8

// issuerAt is for a challenge whose terms are read from that snapshot or a later one. Its API key is checked again as it is answered.
func (c *Coordinator) issuerAt(snapshot *catalog.Snapshot) challenge.Issuer {
	if !catalog.EndingLeases.On(snapshot.Version()) {
		return challenge.Issuer{}
	}
	return challenge.Issuer{Name: c.Name, Rev: snapshot.Revision()}
}

// refuseEndedLease refuses a challenge that its issuer may have made without a change that had been answered.
func (c *Coordinator) refuseEndedLease(issued *challenge.Challenge) error {
	terms := catalog.CheckTerms{
		Tenant: issued.Tenant, Region: issued.Region, RegionHash: issued.RegionHash, Recheck: issued.Recheck, KeyHash: issued.Issuer.KeyHash,
	}
	if isServer(issued.Context) {
		terms.Server = issued.Subject
	}
	switch ended, final := c.Catalog.Snapshot().LeaseEnded(issued.Issuer.Name, issued.Issuer.Rev, &terms); {
	case final:
		return api.Refuse(api.CodeExpired, "the coordinator that issued the challenge had missed a change to the terms of checks: ask for a new one")
	case ended:
		return web.Unavailable("the coordinator that issued the challenge has missed a change to the terms of checks")
	}
	return nil
}
