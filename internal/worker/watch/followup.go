package watch

import (
	"context"
	"net/netip"
	"slices"
	"strings"

	"regioncheck/api"
	"regioncheck/internal/coordinator/followup"
	"regioncheck/internal/coordinator/verdict"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/wire"
)

// errNotItsOwn does not say which challenges exist.
var errNotItsOwn = api.Refuse(api.CodeBadRequest, "follow_up must name checks of this server from the last %v", askLife)

// followUp issues the next follow-up of a server's failed check. It times the key alone, which gives the smallest discs.
func (s *Service) followUp(ctx context.Context, asker *server, ask *api.AgentAsk) (*api.Challenge, error) {
	if len(ask.FollowUp) > api.MaxFollowUps {
		return nil, api.Refuse(api.CodeBadRequest, "follow_up has over %d challenges", api.MaxFollowUps)
	}
	var discs []followup.Disc
	var seen []netip.Addr
	for _, text := range ask.FollowUp {
		id, err := wire.ParseChallengeID(text)
		if err != nil {
			return nil, errNotItsOwn
		}
		saved, found, err := s.Ledger.Find(ctx, id)
		if err != nil {
			return nil, err
		}
		if !found || saved.Tenant != ask.Tenant || saved.TimeMs < s.Ledger.NowMs()-askLife.Milliseconds() || verdict.Redacted(saved) != nil {
			return nil, errNotItsOwn
		}
		rec, err := verdict.Decode(saved)
		if err != nil {
			return nil, err
		}
		if !asker.made(rec) {
			return nil, errNotItsOwn
		}
		reports, _, err := reportsOf(s.Catalog.Snapshot(), rec)
		if err != nil {
			return nil, err
		}
		for _, r := range reports {
			discs, seen = append(discs, r.Disc), append(seen, r.address)
		}
	}
	return s.Checks.FollowUp(ctx, ask.Tenant, &api.Ask{
		Region: asker.Region, Subject: asker.Name, SubjectKey: asker.Key, Hint: &asker.Position,
		Context: asker.context() + followUpSuffix, ExpectAddress: networksOf(seen),
	}, discs)
}

// made reports whether a check was its agent's. An edit since then does not cut the follow-ups short.
func (s *server) made(rec *record.Record) bool {
	terms := &rec.Challenge
	return terms.Subject == s.Name && terms.Key().String() == s.Key && strings.HasPrefix(terms.Context, api.ServerContext)
}

// networksOf returns what a follow-up expects of a server that was seen at these addresses. What its tenant expects would
// spare a moved server its REJECTED, and so would expecting one address of a server behind a NAT with several.
func networksOf(seen []netip.Addr) (networks api.Addresses) {
	if seen = slices.Compact(seen); len(seen) < 2 {
		return nil
	}
	for _, address := range seen {
		network, err := address.Prefix(api.LeastIPv6Prefix)
		if address.Is4() {
			network, err = address.Prefix(api.LeastIPv4Prefix)
		}
		if err == nil && len(networks) < api.MaxAddresses && !slices.Contains(networks, network.String()) {
			networks = append(networks, network.String())
		}
	}
	return networks
}
