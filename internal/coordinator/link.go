package coordinator

// This file has what an ask says of its subject's link, and what that changes in its verifiers' passes.

import (
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/coordinator/pick"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/protocol/challenge"
)

func checkLink(ask *api.Ask) error {
	switch {
	case !slices.Contains(challenge.Networks, ask.Network):
		return api.Refuse(api.CodeBadRequest, "network must be one of %q, not %.40q", challenge.Networks[1:], ask.Network)
	case ask.PatienceMs != 0 && (ask.PatienceMs < api.MinPatienceMs || ask.PatienceMs > api.MaxPatienceMs):
		return api.Refuse(api.CodeBadRequest, "patience_ms must be from %d to %d", api.MinPatienceMs, api.MaxPatienceMs)
	case ask.MaxTCPGapMs != nil && (*ask.MaxTCPGapMs < 1 || *ask.MaxTCPGapMs > api.MaxTCPGapMs):
		return api.Refuse(api.CodeBadRequest, "max_tcp_gap_ms must be from 1 to %d", api.MaxTCPGapMs)
	case ask.MaxTCPGapMs != nil && ask.NearKm == nil:
		return api.Refuse(api.CodeBadRequest, "max_tcp_gap_ms needs near_km, without which a verdict has no decision and no doubt")
	case ask.Data != "" && (ask.PatienceMs != 0 || ask.MaxTCPGapMs != nil):
		return api.Refuse(api.CodeBadRequest, "data goes with neither patience_ms nor max_tcp_gap_ms: it has a fixed number of probes, over UDP")
	}
	return nil
}

// linkOf goes without patience until it can be had, since sessions ask for it by themselves and a verdict is as true without.
func linkOf(ask *api.Ask, active version.Cluster) (challenge.Link, error) {
	link := challenge.Link{Network: ask.Network}
	if ask.MaxTCPGapMs != nil {
		link.MaxTCPGapMs = *ask.MaxTCPGapMs
	}
	if challenge.LinkFeature.On(active) {
		link.PatienceMs = ask.PatienceMs - ask.PatienceMs%api.MinPatienceMs
	}
	if link == (challenge.Link{}) {
		return link, nil
	}
	return link, challenge.LinkFeature.Require(active)
}

// applyLink gives picked verifiers their part in it. In a patient check all are called, since any disc may meet the limit.
func (p *plan) applyLink(terms *challenge.Terms, choices []choice) {
	for i := range choices {
		c := &choices[i]
		c.lease.TimeTCP = terms.Link.MaxTCPGapMs != 0
		if c.lease.Patience = time.Duration(terms.Link.PatienceMs) * time.Millisecond; c.lease.Patience == 0 {
			continue
		}
		c.Role, c.Needed = pick.Unknown, 0
		if v := p.candidates[c.Index]; terms.NearKm != nil {
			c.Needed = judge.NearTrip(p.region, geo.Point(v.Position), v.ErrorKm, *terms.NearKm, p.speed)
		}
	}
}

// neededOf is the round trip that a prover is told to compare a verifier's with.
func (p *plan) neededOf(c *choice) time.Duration {
	if c.lease.Patience > 0 {
		return c.Needed
	}
	return p.picker.Safe(c.Choice)
}
