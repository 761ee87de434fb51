package state

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"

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

// A Sample is what one server shows to the others.
type Sample struct {
	// reading is the quicker of its last two, or none. It speaks for its home.
	reading        Reading
	home, position api.Point
	// network is that of its address, if it was seen there lately. declared says that its tenant expects it there.
	network  netip.Addr
	claim    claim
	declared bool
}

// Sample returns the server's, as of a time.
func (s *Server) Sample(x *Outages, nowMs int64) Sample {
	sample := Sample{home: s.home(), position: s.Terms.Position, claim: unproven}
	if s.Trips.Second.measured() {
		sample.reading = quicker(s.Trips.Second, s.Trips.SecondBefore)
	}
	seenMs := s.Site.AddressMs + s.Pace.waitedMs() - s.Pace.HeardMs
	if !s.Site.Address.IsValid() || x.down.working(seenMs, nowMs) > Patience*s.Pace.IntervalMs {
		return sample
	}
	sample.network = NetworkOf(s.Site.Address)
	expected, _ := s.Terms.ExpectAddress.Prefixes() // They were checked at enrolment.
	sample.declared = slices.ContainsFunc(expected, func(p netip.Prefix) bool { return p.Contains(s.Site.Address) })
	if s.Site.Refuted {
		sample.claim = refuted
	} else if s.Site.AddressConfirmed {
		sample.claim = proven
	}
	return sample
}

// A Comparison is what some servers show of one another.
type Comparison struct {
	samples []Sample
	usual   map[api.Point]Reading
	shared  map[int]bool
}

// Compare takes the samples of all of a tenant's enrolled servers.
func Compare(all []Sample) *Comparison {
	c := &Comparison{samples: all}
	var both sync.WaitGroup
	both.Go(func() { c.usual = usualReadings(all) })
	c.shared = Sharing(all)
	both.Wait()
	return c
}

// Of returns the Neighbours of the server that gave one of the samples.
func (c *Comparison) Of(i int) Neighbours { return Neighbours{c.usual[c.samples[i].home], c.shared[i]} }

func usualReadings(all []Sample) map[api.Point]Reading {
	measured := map[api.Point][]int32{}
	for i := range all {
		if s := &all[i]; s.reading.measured() {
			measured[s.home] = append(measured[s.home], int32(i))
		}
	}
	usual := map[api.Point]Reading{}
	var there []Reading
	for position, places := range measured {
		if len(places) < LeastPeers {
			continue
		}
		there = slices.Grow(there[:0], len(places))
		for _, i := range places {
			there = append(there, all[i].reading)
		}
		slices.SortFunc(there, func(a, b Reading) int {
			return cmp.Or(a.ExcessKm-b.ExcessKm, a.NearKm-b.NearKm, cmp.Compare(a.AtMs, b.AtMs))
		})
		usual[position] = there[len(there)/2]
	}
	return usual
}

// claim is how good a server's claim is that its address belongs to its site.
type claim int8

const (
	refuted claim = iota
	unproven
	proven
)

// addressUser is a server at an address, or as many as count at one site.
type addressUser struct {
	position api.Point
	claim    claim
	count    int
}

func (u addressUser) within(km float64, other addressUser) bool {
	return u.position == other.position || geo.DistanceKm(geo.Point(u.position), geo.Point(other.position)) <= km
}

// NetworkOf is the address itself, or with IPv6 the first of its subnet, which one machine can have to itself.
func NetworkOf(address netip.Addr) netip.Addr {
	network, _ := address.Prefix(min(address.BitLen(), 64))
	return network.Addr()
}

// Sharing finds the samples whose address is also that of a distant site with as good a claim to it. So a few
// servers that are moved behind another site's NAT do not get that site flagged.
func Sharing(all []Sample) map[int]bool {
	shared := map[int]bool{}
	for _, places := range contested(all) {
		users := make([]addressUser, len(places))
		for n, i := range places {
			users[n] = addressUser{all[i].position, all[i].claim, 1}
		}
		sites := sitesOf(users)
		yields := map[addressUser]bool{}
		for _, u := range slices.Compact(users) {
			own := u
			if i := slices.IndexFunc(sites, u.isAt); i >= 0 && u.claim != refuted {
				own = sites[i]
			}
			yields[u] = slices.ContainsFunc(sites, own.yieldsTo)
		}
		for _, i := range places {
			if !all[i].declared && yields[addressUser{all[i].position, all[i].claim, 1}] {
				shared[i] = true
			}
		}
	}
	return shared
}

// contested returns the samples in each network that is used from more than one position.
func contested(all []Sample) map[netip.Addr][]int {
	first, found := map[netip.Addr]int32{}, map[netip.Addr][]int{}
	for i := range all {
		s := &all[i]
		if earlier, seen := first[s.network]; !seen {
			first[s.network] = int32(i)
		} else if s.network.IsValid() && all[earlier].position != s.position {
			found[s.network] = nil
		}
	}
	for i := range all {
		if places, is := found[all[i].network]; is {
			found[all[i].network] = append(places, i)
		}
	}
	return found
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
