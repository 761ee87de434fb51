package enrol

import (
	"cmp"
	"context"
	"maps"
	"math"
	"net"
	"slices"
	"strings"
	"unicode"

	"regioncheck/api"
	"regioncheck/internal/base/spelling"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/geo"
	"regioncheck/internal/pki/identity"
)

// The judge compares metros byte for byte, so that a verdict verifies alike in every release. So a node's description has
// its metro as it was typed, and its listing has the spelling that is usual among the descriptions.

// joinedMetros begins only once no coordinator of release 0.6.0 is left, which would spell the listings back again and again.
var joinedMetros = version.Since(version.V3, "one metro for nearby verifiers, whatever its names")

// metroKm is the most that a metro is across, as the planner draws them.
const metroKm = 80

// suburbKm is how near two metros must come to be one by position alone. Baltimore and Washington stay two.
const suburbKm = 25

// A metroBook gives each metro the name that its listings have.
type metroBook struct {
	spellings spelling.Book
	// joined leads from a usual spelling to an earlier one in the alphabet that means the same metro.
	joined map[string]string
}

// Of returns the name for a metro as it was typed.
func (b metroBook) Of(typed string) string {
	name := b.spellings.Of(typed)
	for b.joined[name] != "" {
		name = b.joined[name]
	}
	return name
}

// A namedMetro is the verifiers that have one spelling.
type namedMetro struct {
	name      string
	words     []string // as spelling keys
	positions []geo.Point
	// sited leaves out those on loopback addresses. No other machine's prover can reach them, and a trial on one machine
	// must list three metros at one place.
	sited []geo.Point
}

// joinNearby makes one metro of two that fit in one, if they share a word, as "Denver" and "Denver, CO" do, or one is the
// other's suburb.
func (b metroBook) joinNearby(verifiers []api.NodeSpec) {
	byName := map[string]*namedMetro{}
	for _, v := range verifiers {
		name := b.spellings.Of(v.Metro)
		if byName[name] == nil {
			byName[name] = &namedMetro{name: name, words: wordsOf(name)}
		}
		m := byName[name]
		m.positions = append(m.positions, geo.Point(v.Position))
		if host, _, _ := net.SplitHostPort(v.Address); !isLoopback(host) {
			m.sited = append(m.sited, geo.Point(v.Position))
		}
	}
	// In the order of latitude, a metro need be compared only with the next few.
	metros := slices.SortedFunc(maps.Values(byName), func(m, other *namedMetro) int {
		return cmp.Or(cmp.Compare(m.kmNorth(), other.kmNorth()), cmp.Compare(m.name, other.name))
	})
	var neighbours [][2]*namedMetro
	for i, m := range metros {
		for _, other := range metros[i+1:] {
			if other.kmNorth()-m.kmNorth() > metroKm {
				break
			}
			if m.sharesAWord(other) && fitInOneMetro(m.positions, other.positions) {
				b.join(b.Of(m.name), b.Of(other.name))
			} else if m.adjoins(other) {
				neighbours = append(neighbours, [2]*namedMetro{m, other})
			}
		}
	}
	b.joinSuburbs(metros, neighbours)
}

// joinSuburbs joins the nearest neighbours first, and only if all their names adjoin each other. Otherwise a new verifier
// between two metros would make them one, and could leave a region with too few.
func (b metroBook) joinSuburbs(metros []*namedMetro, neighbours [][2]*namedMetro) {
	parts := map[string][]*namedMetro{}
	for _, m := range metros {
		parts[b.Of(m.name)] = append(parts[b.Of(m.name)], m)
	}
	slices.SortStableFunc(neighbours, func(p, q [2]*namedMetro) int { return cmp.Compare(p[0].gapKm(p[1]), q[0].gapKm(q[1])) })
	for _, pair := range neighbours {
		one, other := b.Of(pair[0].name), b.Of(pair[1].name)
		apart := func(m *namedMetro) bool {
			return slices.ContainsFunc(parts[other], func(o *namedMetro) bool { return !m.adjoins(o) })
		}
		if one != other && !slices.ContainsFunc(parts[one], apart) {
			b.join(one, other)
			parts[min(one, other)] = slices.Concat(parts[one], parts[other])
		}
	}
}

func wordsOf(name string) (keys []string) {
	for word := range strings.FieldsFuncSeq(name, func(r rune) bool { return !unicode.In(r, unicode.L, unicode.M, unicode.N) }) {
		keys = append(keys, spelling.Key(word))
	}
	return keys
}

func (m *namedMetro) kmNorth() float64 {
	return slices.MinFunc(m.positions, func(p, q geo.Point) int { return cmp.Compare(p.Lat, q.Lat) }).Lat * geo.KmPerDegree
}

func (m *namedMetro) sharesAWord(other *namedMetro) bool {
	return slices.ContainsFunc(m.words, func(word string) bool { return slices.Contains(other.words, word) })
}

func (m *namedMetro) adjoins(other *namedMetro) bool {
	return m.gapKm(other) <= suburbKm && fitInOneMetro(m.positions, other.positions)
}

// gapKm is in whole kilometres, so that every processor puts neighbours in the same order.
func (m *namedMetro) gapKm(other *namedMetro) float64 {
	least, _ := kmBetween(m.sited, other.sited)
	return math.Round(least)
}

func fitInOneMetro(some, others []geo.Point) bool {
	_, most := kmBetween(some, others)
	return most <= metroKm
}

func kmBetween(some, others []geo.Point) (least, most float64) {
	least = math.Inf(1)
	for _, p := range some {
		for _, q := range others {
			km := geo.DistanceKm(p, q)
			least = min(least, km)
			most = max(most, km)
		}
	}
	return least, most
}

func (b metroBook) join(one, other string) {
	if one != other {
		b.joined[max(one, other)] = min(one, other)
	}
}

// usualMetros returns the names for listings, once the changed descriptions are stored.
func usualMetros(s *catalog.Snapshot, changed ...api.NodeSpec) metroBook {
	var specs []api.NodeSpec
	for _, node := range WithRole(s, identity.Verifier) {
		spec := node.Spec
		if i := slices.IndexFunc(changed, func(c api.NodeSpec) bool { return c.Name == spec.Name }); i >= 0 {
			spec = changed[i]
		}
		specs = append(specs, spec)
	}
	for _, spec := range changed {
		if _, known := Nodes.Get(s, spec.Name); !known {
			specs = append(specs, spec)
		}
	}
	metros := make([]string, len(specs))
	for i := range specs {
		metros[i] = specs[i].Metro
	}
	book := metroBook{spelling.Usual(metros), map[string]string{}}
	if joinedMetros.On(s.Version()) {
		book.joinNearby(specs)
	}
	return book
}

// ListedMetros returns the spelling that most current listings have for each metro. No challenge may name a listing with
// another, which the judge would count as one more metro.
func ListedMetros(s *catalog.Snapshot) spelling.Book {
	var metros []string
	for _, v := range catalog.Verifiers.All(s, "") {
		if listing, found := catalog.Listings.Get(s, v.Listing); found {
			metros = append(metros, listing.Metro)
		}
	}
	return spelling.Usual(metros)
}

// RespellMetros gives a new listing to each verifier whose metro is not spelt as usual. An earlier release, a restore or
// another verifier's edit can leave such listings, so call it now and then.
func RespellMetros(ctx context.Context, c *catalog.Catalog) error {
	if len(respellings(c.Snapshot())) == 0 {
		return nil
	}
	return c.Update(ctx, func(tx *catalog.Tx) error {
		for _, listing := range respellings(tx.Snapshot()) {
			verifier, _ := catalog.Verifiers.Read(tx, listing.Verifier)
			verifier.Listing = catalog.PutListing(tx, listing, tx.Now())
			catalog.Verifiers.Put(tx, listing.Verifier, verifier)
		}
		return nil
	})
}

// respellings returns the listings that RespellMetros would make. A revoked one must get no successor.
func respellings(s *catalog.Snapshot) (listings []api.Listing) {
	usual := usualMetros(s)
	for _, v := range catalog.Verifiers.All(s, "") {
		old, found := catalog.Listings.Get(s, v.Listing)
		if found && old.Revoked.IsZero() && usual.Of(old.Metro) != old.Metro {
			listing := old.Listing
			listing.Metro = usual.Of(old.Metro)
			listings = append(listings, listing)
		}
	}
	return listings
}
