package watch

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
	mostCompared = 64
	// A site outweighs one with as good a claim and under a tenth as many servers at the address.
	strayShare = 10
)

// comparison is what a tenant's servers show of one another at some moment.
type comparison struct {
	// usual is the median reading at each position that has enough servers, and shared has the stamps of the servers
	// that answer from the address of a distant site.
	usual  map[api.Point]reading
	shared map[string]bool
}

func compare(all []*server, memories map[string]*memory, down *outages, nowMs int64) comparison {
	return comparison{usualReadings(all, memories), sharedAddresses(all, memories, down, nowMs)}
}

func usualReadings(all []*server, memories map[string]*memory) map[api.Point]reading {
	readings := map[api.Point][]reading{}
	for _, s := range all {
		if m := memories[s.Stamp]; m != nil && m.Second.measured() {
			readings[m.site(s)] = append(readings[m.site(s)], quicker(m.Second, m.SecondBefore))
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
)

// addressUser is a server at an address, or as many as count at one site.
type addressUser struct {
	*server
	claim claim
	count int
	// declared says that its tenant expects it at that address.
	declared bool
}

func userOf(s *server, m *memory) addressUser {
	expected, _ := s.ExpectAddress.Prefixes() // They were checked at enrolment.
	u := addressUser{s, unproven, 1, slices.ContainsFunc(expected, func(p netip.Prefix) bool { return p.Contains(m.Address) })}
	if m.OutsideMs != 0 || m.ElsewhereMs != 0 || m.ConfirmedAway || m.OldFlagMs != 0 || m.Refuted {
		u.claim = refuted
	} else if m.AddressConfirmed {
		u.claim = proven
	}
	return u
}

func (u addressUser) within(km float64, other addressUser) bool {
	return u.Position == other.Position || geo.DistanceKm(geo.Point(u.Position), geo.Point(other.Position)) <= km
}

// networkOf is the address itself, or with IPv6 its subnet, which one machine can have to itself.
func networkOf(address netip.Addr) netip.Prefix {
	network, _ := address.Prefix(min(address.BitLen(), 64))
	return network
}

// sharedAddresses finds the servers whose address is also that of a distant site with as good a claim to it. So a few
// servers that are moved behind another site's NAT do not get that site flagged.
func sharedAddresses(all []*server, memories map[string]*memory, down *outages, nowMs int64) map[string]bool {
	byNetwork := map[netip.Prefix][]addressUser{}
	for _, s := range all {
		m := memories[s.Stamp]
		if m != nil && m.Address.IsValid() && down.in(s.Region).working(m.AddressMs+m.waitedMs(s)-m.heardMs(s), nowMs) <= patience*m.intervalMs(s) {
			byNetwork[networkOf(m.Address)] = append(byNetwork[networkOf(m.Address)], userOf(s, m))
		}
	}
	shared := map[string]bool{}
	for _, users := range byNetwork {
		if !slices.ContainsFunc(users, func(u addressUser) bool { return u.Position != users[0].Position }) {
			continue
		}
		sites := sitesOf(users)
		for _, u := range users {
			own := u
			if i := slices.IndexFunc(sites, u.isAt); i >= 0 && u.claim != refuted {
				own = sites[i]
			}
			if !u.declared && slices.ContainsFunc(sites, own.yieldsTo) {
				shared[u.Stamp] = true
			}
		}
	}
	return shared
}

func (u addressUser) isAt(site addressUser) bool { return u.within(api.SiteErrorKm, site) }

func (u addressUser) yieldsTo(site addressUser) bool {
	return (site.claim > u.claim || site.claim == u.claim && strayShare*site.count >= u.count) && !u.within(oneNetworkKm, site)
}

// sitesOf gathers an address's users by site. Each has the best claim there, and counts those that are not refuted.
func sitesOf(users []addressUser) (sites []addressUser) {
	slices.SortFunc(users, func(a, b addressUser) int {
		return cmp.Or(cmp.Compare(b.claim, a.claim), cmp.Compare(a.Position.Lat, b.Position.Lat), cmp.Compare(a.Position.Lon, b.Position.Lon))
	})
	for _, u := range users {
		if i := slices.IndexFunc(sites, u.isAt); i < 0 && len(sites) < mostCompared {
			sites = append(sites, u)
		} else if i >= 0 && u.claim != refuted {
			sites[i].count++
		}
	}
	return sites
}
