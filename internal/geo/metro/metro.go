// Package metro says which names are of one metro. The cluster lists verifiers by it, and whatever foretells its coverage must too.
package metro

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"unicode"

	"regioncheck/internal/base/spelling"
	"regioncheck/internal/geo"
)

// WidthKm is the most that a metro is across.
const WidthKm = 80

// suburbKm is how near two metros must come to be one by position alone. Baltimore and Washington stay two.
const suburbKm = 25

// A Site is where a verifier is.
type Site struct {
	// Metro is as it was typed.
	Metro    string
	Position geo.Point
	// Trial is set for a verifier on a loopback address. No other machine's prover can reach it, and a trial on one machine
	// must list three metros at one place. So it is nobody's suburb.
	Trial bool
}

// A Book gives each metro the name that its listings have.
type Book struct {
	spellings spelling.Book
	// joined leads from a usual spelling to an earlier one in the alphabet that means the same metro.
	joined map[string]string
}

// Spelt returns the book that goes by spelling alone.
func Spelt(sites []Site) Book {
	typed := make([]string, len(sites))
	for i, site := range sites {
		typed[i] = site.Metro
	}
	return Book{spelling.Usual(typed), map[string]string{}}
}

// Joined returns the book that goes by position too.
func Joined(sites []Site) Book {
	book := Spelt(sites)
	book.joinNearby(sites, (*namedMetro).fitsWith)
	return book
}

// JoinedPairwise is Joined as release 0.8.0 has it, in which names are one metro only if each adjoins all the others. So a city
// cannot have suburbs on two sides.
func JoinedPairwise(sites []Site) Book {
	book := Spelt(sites)
	book.joinNearby(sites, (*namedMetro).adjoins)
	return book
}

// Of returns the name for a metro as it was typed.
func (b Book) Of(typed string) string {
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
	// sited leaves out those of a trial.
	sited []geo.Point
}

// joinNearby makes one metro of two that fit in one, if they share a word, as "Denver" and "Denver, CO" do, or one is the
// other's suburb.
func (b Book) joinNearby(verifiers []Site, mayJoin func(m, other *namedMetro) bool) {
	byName := map[string]*namedMetro{}
	for _, v := range verifiers {
		name := b.spellings.Of(v.Metro)
		if byName[name] == nil {
			byName[name] = &namedMetro{name: name, words: wordsOf(name)}
		}
		m := byName[name]
		m.positions = append(m.positions, v.Position)
		if !v.Trial {
			m.sited = append(m.sited, v.Position)
		}
	}
	// In the order of latitude, a metro need be compared only with the next few.
	metros := slices.SortedFunc(maps.Values(byName), func(m, other *namedMetro) int {
		return cmp.Or(cmp.Compare(m.kmNorth(), other.kmNorth()), cmp.Compare(m.name, other.name))
	})
	var neighbours [][2]*namedMetro
	for i, m := range metros {
		for _, other := range metros[i+1:] {
			if other.kmNorth()-m.kmNorth() > WidthKm {
				break
			}
			if m.sharesAWord(other) && m.fitsWith(other) {
				b.join(b.Of(m.name), b.Of(other.name))
			} else if m.adjoins(other) {
				neighbours = append(neighbours, [2]*namedMetro{m, other})
			}
		}
	}
	b.joinSuburbs(metros, neighbours, mayJoin)
}

// joinSuburbs joins the nearest neighbours first, and only if each name that one has taken in may join each of the other's.
// So a new verifier between two metros can make them one.
func (b Book) joinSuburbs(metros []*namedMetro, neighbours [][2]*namedMetro, mayJoin func(m, other *namedMetro) bool) {
	parts := map[string][]*namedMetro{}
	for _, m := range metros {
		parts[b.Of(m.name)] = append(parts[b.Of(m.name)], m)
	}
	slices.SortStableFunc(neighbours, func(p, q [2]*namedMetro) int { return cmp.Compare(p[0].gapKm(p[1]), q[0].gapKm(q[1])) })
	for _, pair := range neighbours {
		one, other := b.Of(pair[0].name), b.Of(pair[1].name)
		apart := func(m *namedMetro) bool {
			return slices.ContainsFunc(parts[other], func(o *namedMetro) bool { return !mayJoin(m, o) })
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
	return m.gapKm(other) <= suburbKm && m.fitsWith(other)
}

// gapKm is in whole kilometres, so that every processor puts neighbours in the same order.
func (m *namedMetro) gapKm(other *namedMetro) float64 {
	least, _ := kmBetween(m.sited, other.sited)
	return math.Round(least)
}

func (m *namedMetro) fitsWith(other *namedMetro) bool {
	_, most := kmBetween(m.positions, other.positions)
	return most <= WidthKm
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

func (b Book) join(one, other string) {
	if one != other {
		b.joined[max(one, other)] = min(one, other)
	}
}
