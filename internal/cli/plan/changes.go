package plan

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"regioncheck/api"
	"regioncheck/internal/base/spelling"
	"regioncheck/internal/cli/plan/search"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/places"
)

// Action is a kind of change.
type Action string

// The actions. A listing never changes, so a move is made by adding one verifier and retiring another.
const (
	Add    Action = "add"
	Move   Action = "move"
	Retire Action = "retire"
)

// Change is one step from the existing fleet to the planned one.
type Change struct {
	Do Action `json:"do"`
	// From is the verifier that goes, and To the one that comes.
	From *Place `json:"from,omitzero"`
	To   *Place `json:"to,omitzero"`
}

// Place is a verifier in a Change.
type Place struct {
	Name     string    `json:"name"`
	Metro    string    `json:"metro"`
	Position api.Point `json:"position"`
	ErrorKm  float64   `json:"error_km"`
	// Site names the hosting site, or the verifier whose place is taken.
	Site string `json:"site,omitzero"`
}

func placeOf(v places.Verifier, site string) *Place {
	return &Place{v.ID, v.Metro, api.Point(v.Position), v.ErrorKm, site}
}

// describe names the chosen verifiers and their metros, and lists the changes.
func (q *Question) describe(chosen []search.Verifier, towns []places.Site) (fleet []places.Verifier, changes []Change) {
	metros := map[int32][]int{}
	for _, v := range chosen {
		metros[v.Metro] = append(metros[v.Metro], int(v.Site))
	}
	n := newNamer(q, towns)
	var added []*Place
	// A metro's number is the order in which it came to be, so existing ones have first call on their names.
	for _, number := range slices.Sorted(maps.Keys(metros)) {
		sites := slices.Sorted(slices.Values(metros[number]))
		metro := n.metro(sites)
		for _, i := range sites {
			v, site := n.at(i)
			if v.Metro != metro {
				v.ID, v.Metro = n.verifier(metro), metro
				added = append(added, placeOf(v, site))
			}
			fleet = append(fleet, v)
		}
	}
	retired := slices.DeleteFunc(slices.Clone(q.Existing), func(v places.Verifier) bool { return slices.Contains(fleet, v) })
	return fleet, pair(retired, added)
}

// pair makes a move of each retirement that has an addition in its metro, or within a metro's width.
func pair(retired []places.Verifier, added []*Place) []Change {
	var changes []Change
	for _, to := range added {
		km := func(v places.Verifier) float64 { return geo.DistanceKm(v.Position, geo.Point(to.Position)) }
		change := Change{Do: Add, To: to}
		if len(retired) > 0 {
			if from := slices.MinFunc(retired, func(a, b places.Verifier) int { return cmp.Compare(km(a), km(b)) }); km(from) <= MetroKm {
				change.Do, change.From = Move, placeOf(from, "")
				retired = slices.DeleteFunc(retired, func(v places.Verifier) bool { return v == from })
			}
		}
		changes = append(changes, change)
	}
	for _, v := range retired {
		changes = append(changes, Change{Do: Retire, From: placeOf(v, "")})
	}
	slices.SortStableFunc(changes, func(a, b Change) int { return cmp.Compare(a.Do, b.Do) })
	return changes
}

// namer gives names that a cluster accepts, and that no existing verifier has.
type namer struct {
	*Question
	towns             []places.Site
	metros, verifiers map[string]bool
}

func newNamer(q *Question, towns []places.Site) *namer {
	n := &namer{Question: q, towns: towns, metros: map[string]bool{}, verifiers: map[string]bool{}}
	for _, v := range q.Existing {
		n.verifiers[v.ID] = true
	}
	return n
}

// at returns the verifier that is at a site or, with no id and no metro, the one that could be.
func (n *namer) at(i int) (v places.Verifier, site string) {
	if i < len(n.Existing) {
		return n.Existing[i], n.Existing[i].ID
	}
	town := n.towns[i-len(n.Existing)]
	return places.Verifier{Position: town.Position, ErrorKm: n.ErrorKm}, town.Name
}

// metro names a group of sites after a verifier among them that must be kept, or else an existing metro whose
// verifiers are amid them, or else the most central town.
func (n *namer) metro(sites []int) string {
	farthest := func(from geo.Point) (km float64) {
		for _, i := range sites {
			v, _ := n.at(i)
			km = max(km, geo.DistanceKm(from, v.Position))
		}
		return km
	}
	votes := map[string]int{}
	for i, v := range n.Existing {
		here, kept := slices.Contains(sites, i), slices.Contains(n.Kept, v)
		switch {
		case here && kept:
			n.metros[v.Metro] = true
			return v.Metro
		case n.metros[v.Metro] || slices.ContainsFunc(n.Kept, func(k places.Verifier) bool { return k.Metro == v.Metro }):
		case here:
			votes[v.Metro] += len(n.Existing)
		case farthest(v.Position) <= MetroKm:
			votes[v.Metro]++
		}
	}
	var name string
	if len(votes) > 0 {
		name = slices.MaxFunc(slices.Sorted(maps.Keys(votes)), func(a, b string) int { return votes[a] - votes[b] })
	} else {
		_, town := n.at(slices.MinFunc(sites, func(a, b int) int {
			v, _ := n.at(a)
			w, _ := n.at(b)
			return cmp.Compare(farthest(v.Position), farthest(w.Position))
		}))
		town = cmp.Or(strings.TrimSpace(strings.ToValidUTF8(clip(unsafeText.ReplaceAllString(town, " ")), "")), "Metro")
		name = town
		taken := map[string]bool{}
		for metro := range n.metros {
			taken[spelling.Key(metro)] = true
		}
		for _, v := range n.Existing {
			taken[spelling.Key(v.Metro)] = true
		}
		for i := 2; taken[spelling.Key(name)]; i++ {
			name = fmt.Sprint(town, " ", i)
		}
	}
	n.metros[name] = true
	return name
}

var (
	// unsafeText is what a cluster refuses in a metro's name, or a spreadsheet takes for a formula.
	unsafeText = regexp.MustCompile(`\pC|^[=+@\-\s]+`)
	accents    = regexp.MustCompile(`\pM`)
	notInName  = regexp.MustCompile(`[^a-z0-9]+`)
	numbered   = regexp.MustCompile(`^(.+)-\d+$`)
)

// clip leaves room for a number, within the longest name that a cluster takes.
func clip(name string) string { return name[:min(len(name), 56)] }

// verifier names a new verifier like the others of its metro.
func (n *namer) verifier(metro string) string {
	stem := notInName.ReplaceAllString(strings.ToLower(accents.ReplaceAllString(norm.NFD.String(metro), "")), "-")
	for _, v := range n.Existing {
		if match := numbered.FindStringSubmatch(v.ID); match != nil && v.Metro == metro {
			stem = match[1]
		}
	}
	stem = cmp.Or(strings.Trim(clip(stem), "-"), "v")
	for i := 1; ; i++ {
		if name := fmt.Sprint(stem, "-", i); !n.verifiers[name] {
			n.verifiers[name] = true
			return name
		}
	}
}
