package coordinator

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"regioncheck/internal/base/lazy"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/coordinator/followup"
	"regioncheck/internal/coordinator/outlier"
	"regioncheck/internal/coordinator/pick"
	"regioncheck/internal/coordinator/reach"
	"regioncheck/internal/coordinator/roster"
	"regioncheck/internal/coordinator/standing"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/geo/region"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
)

// listed is a listing made ready for use. A listing never changes, so neither does this, but for past and score.
type listed struct {
	*record.Verifier
	id     challenge.ListingID
	entry  string // its id in the catalog
	at     geo.Vec
	member roster.Verifier
	past   atomic.Pointer[pastAt]
	score  outlier.Score
}

// pastAt is what the catalog had against a listing at one standing.Revision.
type pastAt struct {
	standing.Past
	revision uint64
}

// candidate is a verifier that new challenges may name.
type candidate struct {
	*listed
	reach *reach.Verifier
	// key is the listing's. A pick reads it dozens of times, and would miss the cache twice on the way there.
	key            sig.PublicKey
	udp, webSocket string
	country        string
}

// fleet is the candidates at one revision of the catalog.
type fleet struct {
	revision   uint64
	speed      float64
	candidates []candidate
	indexes    map[string]int                  // of each, by name
	listings   map[challenge.ListingID]*listed // theirs, which are found here with fewer misses of the cache
}

// plan is what a fleet has worked out for one version of a region.
type plan struct {
	*fleet
	region   *region.Region
	picker   *pick.Picker
	follower func() *followup.Picker
	bounds   []atomic.Int64 // for each candidate, once needed
	vain     *rate.Limiter  // of searches for verifiers that have room
	narrowed sync.Map       // what within has made, by its countries
}

var errUnknownListing = errors.New("the catalog does not have the listing")

// listing returns the listing with that id, or errUnknownListing.
func (c *Coordinator) listing(snapshot *catalog.Snapshot, id challenge.ListingID) (*listed, error) {
	if f := c.fleet.Load(); f != nil {
		if known := f.listings[id]; known != nil {
			return known, nil
		}
	}
	if known, ok := c.listings.Load(id); ok {
		return known.(*listed), nil
	}
	entry, ok := catalog.Listings.Get(snapshot, id.String())
	if !ok {
		return nil, fmt.Errorf("%w %s", errUnknownListing, id)
	}
	verifier, err := record.NewVerifier(entry.Listing)
	if err != nil {
		return nil, err
	}
	known, _ := c.listings.LoadOrStore(id, &listed{
		Verifier: verifier, id: id, entry: id.String(), at: geo.Point(entry.Position).Vec(), member: c.Roster.Verifier(entry.Verifier),
	})
	return known.(*listed), nil
}

// currentFleet returns the fleet of the latest snapshot, which is built once for each change.
func (c *Coordinator) currentFleet() (*fleet, error) {
	if f := c.fleet.Load(); f != nil && f.revision == standing.Revision(c.Catalog.Snapshot()) {
		return f, nil
	}
	c.refreshed.Lock()
	defer c.refreshed.Unlock()
	snapshot := c.Catalog.Snapshot()
	if f := c.fleet.Load(); f != nil && f.revision == standing.Revision(snapshot) {
		return f, nil
	}
	settings, ok := catalog.Cluster.Get(snapshot, catalog.SettingsID)
	if !ok {
		return nil, errors.New("the catalog has no settings")
	}
	f := &fleet{revision: standing.Revision(snapshot), speed: settings.Speed, indexes: map[string]int{}, listings: map[challenge.ListingID]*listed{}}
	odd := enrol.OddListings(snapshot)
	for _, v := range catalog.Verifiers.All(snapshot, "") {
		if standing.Listed(snapshot, v.Listing) != standing.InService {
			continue
		}
		entry, _ := catalog.Listings.Get(snapshot, v.Listing)
		if odd[entry.Verifier] { // KeepWarm is about to list it again.
			continue
		}
		listing, err := c.listing(snapshot, challenge.ListingIDOf(entry.Listing))
		if err != nil {
			return nil, err
		}
		f.indexes[entry.Verifier], f.listings[listing.id] = len(f.candidates), listing
		f.candidates = append(f.candidates, candidate{listing, c.Reach.Verifier(entry.Verifier), listing.Checker.Key(), v.UDP, v.WebSocket, v.Country})
	}
	c.fleet.Store(f)
	return f, nil
}

// load is the picker's view of candidate i.
func (f *fleet) load(i int) (busy float64, usable bool) {
	v := &f.candidates[i]
	state, busy := standing.Live(v.member, v.reach, v.key)
	return busy, state == standing.InService
}

// loadOverUDP is load for a prover that needs no WebSocket.
func (f *fleet) loadOverUDP(i int) (busy float64, usable bool) {
	v := &f.candidates[i]
	state, busy := standing.Live(v.member, nil, v.key)
	return busy, state == standing.InService && v.reach.UsableOverUDP()
}

// loadAtLastResort is load, but also offers a verifier that provers may reach although this coordinator's tests do not.
func (f *fleet) loadAtLastResort(i int) (busy float64, usable bool) {
	v := &f.candidates[i]
	state, busy := standing.Live(v.member, v.reach, v.key)
	return busy, state == standing.InService || state == standing.Unreachable && v.reach.OnlySilent() && v.score.MayReachProvers()
}

func (f *fleet) suspect(i int) bool { return f.candidates[i].score.Suspect() }

// planned is what a catalog.Shape holds as its Plan.
type planned struct {
	fleet *fleet
	plan  *lazy.Value[plan]
}

// plan returns the fleet's plan for a shape, which is built once.
func (f *fleet) plan(shape *catalog.Shape) *lazy.Value[plan] {
	for {
		old := shape.Plan.Load()
		if known, ok := old.(*planned); ok && known.fleet == f {
			return known.plan
		}
		shape.Plan.CompareAndSwap(old, &planned{f, lazy.New(func() *plan { return f.newPlan(shape.Region) })})
	}
}

func (f *fleet) newPlan(r *region.Region) *plan {
	verifiers := make([]pick.Verifier, len(f.candidates))
	for i, v := range f.candidates {
		verifiers[i] = pick.Verifier{Metro: v.Metro, Position: geo.Point(v.Position), ErrorKm: v.ErrorKm}
	}
	return &plan{
		fleet: f, region: r, picker: pick.New(r, verifiers, f.speed), bounds: make([]atomic.Int64, len(verifiers)),
		vain:     rate.NewLimiter(vainPicks, vainPicks),
		follower: sync.OnceValue(func() *followup.Picker { return f.newFollower(r) }),
	}
}

// bound is the longest round trip to candidate i that counts.
func (p *plan) bound(i int) time.Duration {
	if p.bounds[i].Load() == 0 {
		p.bounds[i].Store(int64(judge.Bound(p.region, geo.Point(p.candidates[i].Position), p.speed)))
	}
	return time.Duration(p.bounds[i].Load())
}

// expect is the likely round trip between candidate i and a prover at the hint, which may be nil.
func (p *plan) expect(i int, hint *geo.Point) time.Duration {
	from := p.region.Centre()
	if hint != nil {
		from = *hint
	}
	ms := 2 * geo.DistanceKm(from, geo.Point(p.candidates[i].Position)) / min(p.speed, judge.DefaultSpeed)
	return min(time.Duration(ms*float64(time.Millisecond)), p.bound(i))
}
