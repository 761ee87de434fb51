package enrol

import (
	"context"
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
var joinedMetros = version.Since(version.V3, "one metro for nearby verifiers whose metros share a word")

// metroKm is the most that a metro is across, as the planner draws them.
const metroKm = 80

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

// joinNearby makes one metro of two that share a word and fit in one, as "Denver" and "Denver, CO" do. Names with nothing
// in common are left to the operator, whose trial on one machine must list several at one place.
func (b metroBook) joinNearby(verifiers []api.NodeSpec) {
	positions := map[string][]geo.Point{}
	for _, v := range verifiers {
		name := b.spellings.Of(v.Metro)
		positions[name] = append(positions[name], geo.Point(v.Position))
	}
	withWord := map[string][]string{}
	for name := range positions {
		for word := range strings.FieldsFuncSeq(name, func(r rune) bool { return !unicode.In(r, unicode.L, unicode.M, unicode.N) }) {
			key := spelling.Key(word)
			for _, other := range withWord[key] {
				if fitInOneMetro(positions[name], positions[other]) {
					b.join(b.Of(name), b.Of(other))
				}
			}
			withWord[key] = append(withWord[key], name)
		}
	}
}

func fitInOneMetro(some, others []geo.Point) bool {
	return !slices.ContainsFunc(some, func(p geo.Point) bool {
		return slices.ContainsFunc(others, func(q geo.Point) bool { return geo.DistanceKm(p, q) > metroKm })
	})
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
