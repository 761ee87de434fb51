package fleet

import (
	"cmp"
	"net/netip"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/geo"
)

const (
	// leastPeers is how many servers it takes to show what is usual at a position.
	leastPeers = 5
	// oneNetworkKm is how far apart sites may be, and still share an address.
	oneNetworkKm = 100
	// mostCompared bounds the sites that are kept for one address. The best proven are kept.
	mostCompared = 16
)

// comparison is what a tenant's servers show of one another at some moment.
type comparison struct {
	// usual is the median reading at each position that has enough servers, and shared has the stamps of the servers
	// that answer from the address of a distant site.
	usual  map[api.Point]reading
	shared map[string]bool
}

func compare(all []*server, memories map[string]*memory, nowMs int64) comparison {
	return comparison{usualReadings(all, memories), sharedAddresses(all, memories, nowMs)}
}

func usualReadings(all []*server, memories map[string]*memory) map[api.Point]reading {
	readings := map[api.Point][]reading{}
	for _, s := range all {
		if m := memories[s.Stamp]; m != nil && m.Second.measured() {
			readings[s.Position] = append(readings[s.Position], m.Second)
		}
	}
	usual := map[api.Point]reading{}
	for position, there := range readings {
		if len(there) >= leastPeers {
			slices.SortFunc(there, func(a, b reading) int { return cmp.Or(a.ExcessKm-b.ExcessKm, a.NearKm-b.NearKm) })
			usual[position] = there[len(there)/2]
		}
	}
	return usual
}

// claim is how good a server's claim is that its address belongs to its site.
type claim int

const (
	refuted claim = iota
	unproven
	proven
	// declared is that of a server whose tenant expects it at the address.
	declared
)

func claimOf(s *server, m *memory) claim {
	expected, _ := s.ExpectAddress.Prefixes() // They were checked at enrolment.
	switch {
	case m.OutsideMs != 0 || m.ElsewhereMs != 0 || m.ConfirmedAway:
		return refuted
	case slices.ContainsFunc(expected, func(p netip.Prefix) bool { return p.Contains(m.Address) }):
		return declared
	case m.ConfirmedMs != 0 && m.CheckedMs-m.ConfirmedMs <= proofLasts*s.intervalAfterMs(m.ConfirmedMs):
		return proven
	}
	return unproven
}

// sharedAddresses finds the servers whose address is also that of a distant site with as good a claim to it. So a
// server that is moved behind another site's NAT does not get that site flagged.
func sharedAddresses(all []*server, memories map[string]*memory, nowMs int64) map[string]bool {
	type user struct {
		*server
		claim claim
	}
	byNetwork := map[netip.Prefix][]user{}
	for _, s := range all {
		if m := memories[s.Stamp]; m != nil && m.Address.IsValid() && nowMs-m.AddressMs <= patience*s.intervalAfterMs(m.AddressMs) {
			// One machine can have a whole IPv6 subnet.
			network, _ := m.Address.Prefix(min(m.Address.BitLen(), 64))
			byNetwork[network] = append(byNetwork[network], user{s, claimOf(s, m)})
		}
	}
	shared := map[string]bool{}
	for _, users := range byNetwork {
		slices.SortFunc(users, func(a, b user) int {
			return cmp.Or(cmp.Compare(b.claim, a.claim), cmp.Compare(a.Position.Lat, b.Position.Lat), cmp.Compare(a.Position.Lon, b.Position.Lon))
		})
		var sites []user
		apart := func(a, b user, km float64) bool {
			return a.Position != b.Position && geo.DistanceKm(geo.Point(a.Position), geo.Point(b.Position)) > km
		}
		for _, u := range users {
			if len(sites) < mostCompared && !slices.ContainsFunc(sites, func(site user) bool { return !apart(site, u, api.SiteErrorKm) }) {
				sites = append(sites, u)
			}
		}
		for _, u := range users {
			if u.claim != declared && slices.ContainsFunc(sites, func(site user) bool { return site.claim >= u.claim && apart(site, u, oneNetworkKm) }) {
				shared[u.Stamp] = true
			}
		}
	}
	return shared
}
