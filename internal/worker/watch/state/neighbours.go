package state

import (
	"cmp"
	"net/netip"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/geo"
)

const (
	// LeastPeers is how many servers it takes to show what is usual at a position.
	LeastPeers = 5
	// oneNetworkKm is how far apart sites may be, and still share an address.
	oneNetworkKm = 100
	// mostCompared bounds the sites that are kept for one address. The best proven are kept.
	mostCompared = 64
	// StrayShare is the share of another site's servers at an address under which one with as good a claim is outweighed.
	StrayShare = 10
)

// Neighbours is what a tenant's other servers show of one.
type Neighbours struct {
	// Usual is the median reading at its position, if that has enough servers.
	Usual Reading `json:"usual,omitzero"`
	// Shared says that it answers from the address of a distant site.
	Shared bool `json:"shared,omitzero"`
}

// Compare takes in what its neighbours show. If they turn slow, that does not soon excuse it.
func (s *Server) Compare(n Neighbours) {
	s.Neighbours = n
	if n.Usual.measured() && s.Trips.suspect(n.Usual) {
		s.Trips.Held = n.Usual
		s.Trips.HeldRounds = ProofLasts
	}
}

// KeepShared says that an edit, of this server or another, has hidden that it shares an address.
func (s *Server) KeepShared() { s.prove(Shared) }

// CompareAll returns the Neighbours of each of a tenant's enrolled servers, in their order.
func CompareAll(all []*Server, excuser *Excuser, nowMs int64) []Neighbours {
	usual, shared := usualReadings(all), Sharing(all, excuser, nowMs)
	found := make([]Neighbours, len(all))
	for i, s := range all {
		found[i] = Neighbours{usual[s.home()], shared[s]}
	}
	return found
}

func usualReadings(all []*Server) map[api.Point]Reading {
	readings := map[api.Point][]Reading{}
	for _, s := range all {
		if s.Trips.Second.measured() {
			readings[s.home()] = append(readings[s.home()], quicker(s.Trips.Second, s.Trips.SecondBefore))
		}
	}
	usual := map[api.Point]Reading{}
	for position, there := range readings {
		if len(there) >= LeastPeers {
			slices.SortFunc(there, func(a, b Reading) int {
				return cmp.Or(a.ExcessKm-b.ExcessKm, a.NearKm-b.NearKm, cmp.Compare(a.AtMs, b.AtMs))
			})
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
	server   *Server
	position api.Point
	claim    claim
	count    int
	// declared says that its tenant expects it at that address.
	declared bool
}

func userOf(s *Server) addressUser {
	expected, _ := s.Terms.ExpectAddress.Prefixes() // They were checked at enrolment.
	u := addressUser{s, s.Terms.Position, unproven, 1, slices.ContainsFunc(expected, func(p netip.Prefix) bool { return p.Contains(s.Site.Address) })}
	if s.Site.Refuted {
		u.claim = refuted
	} else if s.Site.AddressConfirmed {
		u.claim = proven
	}
	return u
}

func (u addressUser) within(km float64, other addressUser) bool {
	return u.position == other.position || geo.DistanceKm(geo.Point(u.position), geo.Point(other.position)) <= km
}

// networkOf is the address itself, or with IPv6 its subnet, which one machine can have to itself.
func networkOf(address netip.Addr) netip.Prefix {
	network, _ := address.Prefix(min(address.BitLen(), 64))
	return network
}

// Sharing finds the servers whose address is also that of a distant site with as good a claim to it. So a few
// servers that are moved behind another site's NAT do not get that site flagged.
func Sharing(all []*Server, excuser *Excuser, nowMs int64) map[*Server]bool {
	byNetwork := map[netip.Prefix][]addressUser{}
	for _, s := range all {
		if !s.Site.Address.IsValid() {
			continue
		}
		seenMs := s.Site.AddressMs + s.Pace.waitedMs() - s.Pace.HeardMs
		if excuser.For(s.Terms.Region, s.Terms.Enrolment).down.working(seenMs, nowMs) <= Patience*s.Pace.IntervalMs {
			network := networkOf(s.Site.Address)
			byNetwork[network] = append(byNetwork[network], userOf(s))
		}
	}
	shared := map[*Server]bool{}
	for _, users := range byNetwork {
		if !slices.ContainsFunc(users, func(u addressUser) bool { return u.position != users[0].position }) {
			continue
		}
		sites := sitesOf(users)
		for _, u := range users {
			own := u
			if i := slices.IndexFunc(sites, u.isAt); i >= 0 && u.claim != refuted {
				own = sites[i]
			}
			if !u.declared && slices.ContainsFunc(sites, own.yieldsTo) {
				shared[u.server] = true
			}
		}
	}
	return shared
}

func (u addressUser) isAt(site addressUser) bool { return u.within(api.SiteErrorKm, site) }

func (u addressUser) yieldsTo(site addressUser) bool {
	return (site.claim > u.claim || site.claim == u.claim && StrayShare*site.count >= u.count) && !u.within(oneNetworkKm, site)
}

// sitesOf gathers an address's users by site. Each has the best claim there, and counts those that are not refuted.
func sitesOf(users []addressUser) (sites []addressUser) {
	slices.SortFunc(users, func(a, b addressUser) int {
		return cmp.Or(cmp.Compare(b.claim, a.claim), cmp.Compare(a.position.Lat, b.position.Lat), cmp.Compare(a.position.Lon, b.position.Lon))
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
