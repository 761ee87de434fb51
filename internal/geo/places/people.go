package places

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"

	"regioncheck/internal/base/sheet"
	"regioncheck/internal/base/spelling"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
)

// TownKm is how far people live from their town's position: the standard deviation each way.
const TownKm = 4

// Group is the provers at one place.
type Group struct {
	// Region is the one that they claim. Empty means any that they are in.
	Region   string
	Position geo.Point
	Count    float64
	// Town says that they are people who live around the position, and not servers that are at it.
	Town bool
}

// People is where provers are.
type People []Group

var peopleSheet = sheet.Layout{
	Needed:   []string{sheet.Lat, sheet.Lon},
	Optional: []string{"region promised", "people population", "servers"},
}

// ReadPeople reads towns with their people, or sites with their servers.
func ReadPeople(file []byte) (people People, ignored []string, err error) {
	return read(file, peopleSheet, func(row sheet.Row, at geo.Point) (g Group, err error) {
		g = Group{Region: row.Cell("region"), Position: at, Town: row.Has("people")}
		column := "servers"
		if g.Town {
			column = "people"
		}
		if g.Town == row.Has("servers") {
			return g, errors.New("the header needs a column people or a column servers, and not both")
		}
		g.Count, err = count(column, row.Cell(column))
		return g, err
	})
}

// A count is whole, so a separator before three digits is for thousands.
var (
	wholeNumber = regexp.MustCompile(`^(\d{1,12}|\d{1,3}(?:[,.'’\p{Zs}]\d{3}){1,3})(?:[.,]00?)?$`)
	notDigits   = regexp.MustCompile(`\D`)
)

func count(column, text string) (float64, error) {
	match := wholeNumber.FindStringSubmatch(text)
	if match == nil {
		return 0, fmt.Errorf("the %s %.40q is not a whole number, such as 9819", column, text)
	}
	return strconv.ParseFloat(notDigits.ReplaceAllString(match[1], ""), 64)
}

// In returns the groups that have provers in the region of that name.
func (p People) In(name string, r *region.Region) People {
	isIn := memberOf(name, r)
	return slices.DeleteFunc(slices.Clone(p), func(g Group) bool { return !isIn(g) })
}

// memberOf returns the test of In. A town that names the region may lie just outside it.
func memberOf(name string, r *region.Region) func(Group) bool {
	claims := map[string]bool{"": true}
	return func(g Group) bool {
		if _, known := claims[g.Region]; !known {
			claims[g.Region] = spelling.Same(g.Region, name)
		}
		switch {
		case g.Count == 0 || !claims[g.Region]:
			return false
		case r.Contains(g.Position):
			return true
		}
		_, km := r.NearestBorder(g.Position)
		return g.Town && g.Region != "" && km <= TownKm
	}
}

// LeftOut says, in sentences, which rows are in none of the regions. Those whose position and region disagree are likely mistakes.
func (p People) LeftOut(regions map[string]*region.Region) (notes []string) {
	left := slices.DeleteFunc(slices.Clone(p), func(g Group) bool { return g.Count == 0 })
	for name, r := range regions {
		left = slices.DeleteFunc(left, memberOf(name, r))
	}
	if len(left) == 0 {
		return nil
	}
	notes = append(notes, fmt.Sprintf("Left out %d of %d rows, with %.0f of %.0f provers, which are in none of the regions.", len(left), len(p), left.Total(), p.Total()))
	for _, name := range slices.Sorted(maps.Keys(regions)) {
		if i := slices.IndexFunc(left, func(g Group) bool { return regions[name].Contains(g.Position) }); i >= 0 {
			notes = append(notes, fmt.Sprintf("Some lie in %s but name another region, such as %.40q at %v,%v.", name, left[i].Region, left[i].Position.Lat, left[i].Position.Lon))
		}
	}
	return notes
}

// Total counts the provers.
func (p People) Total() (total float64) {
	for _, g := range p {
		total += g.Count
	}
	return total
}

// Draw places n provers, each group getting its share of them to within one. The groups must come from In, and not be none.
func (p People) Draw(r *region.Region, n int, rng *rand.Rand) []geo.Point {
	provers := make([]geo.Point, n)
	step, offset := p.Total()/float64(n), rng.Float64()
	g, passed := 0, 0.0
	for i := range provers {
		for ; g < len(p)-1 && passed+p[g].Count <= (float64(i)+offset)*step; g++ {
			passed += p[g].Count
		}
		provers[i] = p[g].draw(r, rng)
	}
	return provers
}

func (g Group) draw(r *region.Region, rng *rand.Rand) geo.Point {
	const tries = 100 // A region may be far smaller than a town.
	for i := 0; g.Town && i < tries; i++ {
		if home := geo.Destination(g.Position, 360*rng.Float64(), TownKm*math.Hypot(rng.NormFloat64(), rng.NormFloat64())); r.Contains(home) {
			return home
		}
	}
	return g.Position
}
