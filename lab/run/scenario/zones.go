package scenario

import (
	"fmt"
	"slices"
	"time"

	"regioncheck/internal/geo"
)

// Zone is a data centre.
type Zone struct {
	Name string `json:"name"`
	// RTTMs has its round trip to each zone that is listed before it.
	RTTMs map[string]float64 `json:"rtt_ms,omitempty"`
	// At is its latitude and longitude. With it, its links to verifiers and to streams' backends take the map's delay.
	At *[2]float64 `json:"at,omitzero"`
}

// Zones are a scenario's data centres. With none, there is no delay between nodes.
type Zones []Zone

// Of names the zone of the nth coordinator or replica, counting from 0.
func (z Zones) Of(n int) string {
	if len(z) == 0 {
		return ""
	}
	return z[n%len(z)].Name
}

// OneWay is the delay between two zones. What is in no zone is as far from each as the first is.
func (z Zones) OneWay(a, b string) time.Duration {
	if len(z) == 0 {
		return 0
	}
	i, j := max(0, z.index(a)), max(0, z.index(b))
	return Duration(z[max(i, j)].RTTMs[z[min(i, j)].Name] / 2000)
}

// OnMap reports whether any zone has a position.
func (z Zones) OnMap() bool {
	return slices.ContainsFunc(z, func(zone Zone) bool { return zone.At != nil })
}

// Point converts a scenario's [lat, lon].
func Point(at [2]float64) geo.Point { return geo.Point{Lat: at[0], Lon: at[1]} }

func (z Zones) index(name string) int {
	return slices.IndexFunc(z, func(zone Zone) bool { return zone.Name == name })
}

func (z Zones) check() error {
	for i, zone := range z {
		if zone.Name == "" || z.index(zone.Name) != i {
			return fmt.Errorf("zone %d needs a name of its own", i+1)
		}
		if zone.At != nil && !Point(*zone.At).Valid() {
			return fmt.Errorf("the at of zone %s is [lat, lon], from -90 to 90 and from -180 to 180", zone.Name)
		}
		lacks := func(earlier Zone) bool {
			ms, given := zone.RTTMs[earlier.Name]
			return !given || ms < 0 || ms > 1000
		}
		if len(zone.RTTMs) != i || slices.ContainsFunc(z[:i], lacks) {
			return fmt.Errorf("zone %s needs an rtt_ms, from 0 to 1000, to each earlier zone and to no other", zone.Name)
		}
	}
	return nil
}
