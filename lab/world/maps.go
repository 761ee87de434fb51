package world

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/go-json-experiment/json"

	"regioncheck/api"
)

// FibreKmPerMs is the speed of a signal on every map, before stretch.
const FibreKmPerMs = 200

// Map describes the links between provers and verifiers:
//
//	round trip in ms = 2 × great-circle km × stretch / 200 + access + jitter
type Map struct {
	Stretch  [2]float64 `json:"stretch"`   // uniform in this range, fixed for each prover and metro
	AccessMs [2]float64 `json:"access_ms"` // uniform in this range, fixed for each prover
	JitterMs float64    `json:"jitter_ms"` // the mean of an exponential, drawn for each round trip
	SpreadMs float64    `json:"spread_ms"` // more jitter, uniform from zero to this, as when a link waits for its turn to send
	Loss     float64    `json:"loss"`      // the chance that a packet is lost
	// Network is what a tenant's address data would call the link, if anything.
	Network api.Network `json:"network"`
}

// BestMap is the link that every cheater gets: straight fibre and nothing else.
func BestMap() Map { return Map{Stretch: [2]float64{1, 1}} }

var namedMaps = sync.OnceValue(func() map[string]Map {
	var named map[string]Map
	err := json.Unmarshal(must(data.ReadFile("data/maps.json")), &named)
	return must(named, err)
})

// MapNamed returns one of those in data/maps.json.
func MapNamed(name string) (Map, error) {
	m, ok := namedMaps()[name]
	if !ok {
		return Map{}, fmt.Errorf("no map %q: choose one of %s", name, strings.Join(slices.Sorted(maps.Keys(namedMaps())), ", "))
	}
	return m, nil
}
