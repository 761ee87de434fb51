package survey

import (
	"cmp"
	"sync"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/roster"
	"regioncheck/internal/coordinator/standing"
	"regioncheck/internal/pki/sig"
)

// A fleet is the verifiers that take part in the survey, at one revision of
// the catalog.
type fleet struct {
	speed   float64
	members map[string]*member // by name
	metros  map[string][]*member
}

type member struct {
	Host
	listing string // the id of Host.Listing
	udp     string // where its peers reach it
	address string // where provers do
	key     sig.PublicKey
	checker func() (*sig.Checker, error)
	live    *roster.Member
	// readdressed is set by its claim: this run was first surveyed under another address.
	readdressed bool
}

// readFleet leaves out verifiers that are set aside, revoked or exempt.
func readFleet(s *catalog.Snapshot, r *roster.Roster) *fleet {
	f := &fleet{members: map[string]*member{}, metros: map[string][]*member{}}
	settings, ok := catalog.Cluster.Get(s, catalog.SettingsID)
	if !ok {
		return f
	}
	f.speed = settings.Speed
	for name, v := range catalog.Verifiers.All(s, "") {
		if state := standing.Listed(s, v.Listing); state == standing.Revoked || state == standing.SetAside || !settings.Surveys(v.PeerUDP) {
			continue
		}
		listing, _ := catalog.Listings.Get(s, v.Listing)
		key, err := sig.ParsePublicKey(listing.Key)
		if err != nil {
			continue // no verifier can be up with such a key
		}
		m := &member{
			Host: Host{Listing: listing.Listing, Standing: v.Standing}, listing: v.Listing, udp: cmp.Or(v.PeerUDP, v.UDP), address: v.UDP,
			key: key, checker: sync.OnceValues(func() (*sig.Checker, error) { return sig.NewChecker(key) }),
			live: r.Member(name),
		}
		f.members[name], f.metros[m.Metro] = m, append(f.metros[m.Metro], m)
	}
	return f
}

// has reports whether the fleet has a verifier of that name under that listing.
func (f *fleet) has(name, listing string) bool {
	m := f.members[name]
	return m != nil && m.listing == listing
}

func (f *fleet) impossible(t Trip) bool {
	return shortfallKm(f.members[t.Timer].Listing, f.members[t.Prover].Listing, t.RTT, f.speed) > 0
}

// run returns the verifier's current run, if it is up. Its peers need not take the provers' routes.
func (m *member) run() (run uint64, up bool) {
	status, _ := m.live.Status()
	state, _ := standing.Live(m.live, nil, m.key)
	return status.Run, state == standing.InService
}
