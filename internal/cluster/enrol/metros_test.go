package enrol

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/geo"
)

func TestAMetroIsListedInOneSpelling(t *testing.T) {
	c, settings := catalog.New(catalogtest.New()), &catalog.Settings{Lab: true}
	var nodes []Node
	for i, metro := range []string{"DENVER", "Denver", "Denver", "Omaha", "denver"} {
		spec := api.NodeSpec{Name: fmt.Sprint("v", i), Role: "verifier", Metro: metro, Position: api.Point{Lat: float64(i)}}
		nodes = append(nodes, Node{Spec: spec, PublicKey: make([]byte, 32)})
	}
	require.NoError(t, c.Update(t.Context(), func(tx *catalog.Tx) error {
		putFounders(tx, nodes[:4], settings)
		return nil
	}))
	require.NoError(t, c.Update(t.Context(), func(tx *catalog.Tx) error {
		list(tx, &nodes[4], settings, false)
		return nil
	}))
	var listed []string
	for _, v := range catalog.Verifiers.All(c.Snapshot(), "") {
		listing, _ := catalog.Listings.Get(c.Snapshot(), v.Listing)
		listed = append(listed, listing.Metro)
	}
	require.Equal(t, []string{"Denver", "Denver", "Denver", "Omaha", "Denver"}, listed)
	founder, _ := Nodes.Get(c.Snapshot(), "v0")
	require.Equal(t, "DENVER", founder.Spec.Metro, "or the cluster would not match its plan")
}

// listedMetros founds a fleet along a meridian, with each verifier that many km north, and returns its listings' metros.
func listedMetros(t *testing.T, kmNorth map[string]float64) (listed []string) {
	t.Helper()
	c := catalog.New(catalogtest.New())
	var nodes []Node
	for metro, km := range kmNorth {
		spec := api.NodeSpec{Name: fmt.Sprint("v", len(nodes)), Role: "verifier", Metro: metro, Position: api.Point{Lat: km / geo.KmPerDegree}}
		nodes = append(nodes, Node{Spec: spec, PublicKey: make([]byte, 32)})
	}
	require.NoError(t, c.Update(t.Context(), func(tx *catalog.Tx) error {
		putFounders(tx, nodes, &catalog.Settings{Lab: true})
		return nil
	}))
	require.Empty(t, respellings(c.Snapshot()))
	for _, v := range catalog.Verifiers.All(c.Snapshot(), "") {
		listing, _ := catalog.Listings.Get(c.Snapshot(), v.Listing)
		listed = append(listed, listing.Metro)
	}
	slices.Sort(listed)
	return slices.Compact(listed)
}

func TestNearbyMetrosThatShareAWordAreOne(t *testing.T) {
	fleet := map[string]float64{"Denver": 0, "Denver, CO": 6, "Greater DENVER": 12, "Pueblo, CO": 170}
	require.Equal(t, []string{"Denver", "Pueblo, CO"}, listedMetros(t, fleet))
}

func TestSuburbsAreOneMetroWhateverTheirNames(t *testing.T) {
	fleet := map[string]float64{"Denver": 0, "Aurora": 6, "Englewood": 12, "Longmont": 50}
	require.Equal(t, []string{"Aurora", "Longmont"}, listedMetros(t, fleet))
}

func TestATrialOnOneMachineKeepsItsMetros(t *testing.T) {
	trial := []api.NodeSpec{{Metro: "A", Address: "127.0.7.21:7402"}, {Metro: "B", Address: "localhost:7402"}, {Metro: "C", Address: "[::1]:7402"}}
	book := UsualMetros(catalog.New(catalogtest.New()).Snapshot(), trial...)
	for _, spec := range trial {
		require.Equal(t, spec.Metro, book.Of(spec.Metro))
	}
}

func TestACityHasSuburbsOnAllSidesWithinTheWidthOfAMetro(t *testing.T) {
	require.Equal(t, []string{"Aurora"}, listedMetros(t, map[string]float64{"Aurora": -18, "Denver": 0, "Golden": 19}))
	require.Equal(t, []string{"A", "E"}, listedMetros(t, map[string]float64{"A": 0, "B": 20, "C": 41, "D": 63, "E": 86}))
}

func TestSuburbsOnTwoSidesStayApartUntilClusterVersion5(t *testing.T) {
	north := api.Point{Lat: 18 / geo.KmPerDegree}
	fleet := []api.NodeSpec{{Metro: "Aurora", Position: api.Point{Lat: -north.Lat}}, {Metro: "Denver"}, {Metro: "Golden", Position: north}}
	book := UsualMetros(catalog.New(catalogtest.NewAt(version.V4)).Snapshot(), fleet...)
	require.NotEqual(t, book.Of("Aurora"), book.Of("Golden"))
}

// Otherwise its verifiers and one other metro's would pass for three metros.
func TestAMetroThatOutgrowsItsNeighbourHasOneName(t *testing.T) {
	c := catalog.New(catalogtest.New())
	join := func(name, metro string, kmNorth float64) {
		node := Node{Spec: api.NodeSpec{Name: name, Role: "verifier", Metro: metro, Position: api.Point{Lat: kmNorth / geo.KmPerDegree}}, PublicKey: make([]byte, 32)}
		require.NoError(t, c.Update(t.Context(), func(tx *catalog.Tx) error {
			Nodes.Put(tx, name, node)
			list(tx, &node, &catalog.Settings{Lab: true}, true)
			return nil
		}))
	}
	listed := func() (metros []string) {
		for _, v := range catalog.Verifiers.All(c.Snapshot(), "") {
			listing, _ := catalog.Listings.Get(c.Snapshot(), v.Listing)
			metros = append(metros, listing.Metro)
		}
		return metros
	}
	join("a", "Trenton", 0)
	join("b", "Verona", 20)
	join("c", "Verona", 90)
	join("d", "Verona", 60)
	require.Equal(t, []string{"Trenton", "Trenton", "Verona", "Verona"}, listed())
	require.Equal(t, map[string]bool{"a": false, "b": true, "c": false, "d": false}, OddListings(c.Snapshot()))

	require.NoError(t, RespellMetros(t.Context(), c))
	require.Equal(t, []string{"Trenton", "Verona", "Verona", "Verona"}, listed())
	require.Equal(t, map[string]bool{"a": false, "b": false, "c": false, "d": false}, OddListings(c.Snapshot()))
}
