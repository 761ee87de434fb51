package world

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"

	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
)

// RegionIDs returns the ids of all regions, such as "US-CO" and "DE", in the order of their file names.
func RegionIDs() []string {
	var ids []string
	for _, file := range must(data.ReadDir("data/regions")) {
		ids = append(ids, strings.TrimSuffix(file.Name(), ".geojson"))
	}
	return ids
}

// GeoJSON returns a region's file, as a tenant would upload it.
func GeoJSON(id string) ([]byte, error) {
	file, err := data.ReadFile("data/regions/" + id + ".geojson")
	if err != nil {
		return nil, fmt.Errorf("the world has no region %q", id)
	}
	return file, nil
}

var regions sync.Map // id to *region.Region

// Region returns a parsed region. Every call for one id returns the same value.
func Region(id string) (*region.Region, error) {
	r, ok := regions.Load(id)
	if !ok {
		file, err := GeoJSON(id)
		if err != nil {
			return nil, err
		}
		r, _ = regions.LoadOrStore(id, must(region.Parse(file, region.Options{})))
	}
	return r.(*region.Region), nil
}

// Towns draws the positions of one region's honest bettors.
type Towns struct {
	region *region.Region
	places []Place
	choice Weights
}

// TownsOf returns the towns of a state. Countries have none.
func TownsOf(id string) (*Towns, error) {
	r, err := Region(id)
	if err != nil {
		return nil, err
	}
	t := &Towns{region: r}
	for _, p := range Places() {
		if p.Region == id {
			t.places = append(t.places, p)
			t.choice.Add(float64(p.Population))
		}
	}
	if len(t.places) == 0 {
		return nil, fmt.Errorf("region %q has no towns", id)
	}
	return t, nil
}

// Draw picks a town by population and moves from it by a normal 4 km each way, again until that is inside the region.
func (t *Towns) Draw(rng *rand.Rand) geo.Point {
	const spreadKm = 4
	for {
		town := t.places[t.choice.Draw(rng)].Position
		p := geo.Destination(town, rng.Float64()*360, spreadKm*math.Hypot(rng.NormFloat64(), rng.NormFloat64()))
		if t.region.Contains(p) {
			return p
		}
	}
}
