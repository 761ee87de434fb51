package places_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/geo"
	"regioncheck/internal/geo/places"
	"regioncheck/internal/geo/region"
)

func TestCountsAsPeopleWriteThem(t *testing.T) {
	for _, count := range []string{"9819", "9,819", "9.819", "9 819", "9\u202f819", "9'819", "9819.0", "9,819.00", "9.819,00"} {
		people, _, err := places.ReadPeople([]byte("Towns\r\n\r\nLatitude;Longitude;Population\r\n37,5;-105,9;" + count + "\r\n"))
		require.NoError(t, err, count)
		assert.Equal(t, places.People{{Position: geo.Point{Lat: 37.5, Lon: -105.9}, Count: 9819, Town: true}}, people, count)
	}
}

func TestRefusalsNameTheCause(t *testing.T) {
	for file, cause := range map[string]string{
		"lat,lon,people\n1,2,9.8k\n": `line 2: the people "9.8k"`,
		"lat,lon,people\n1,2,-5\n":   "whole number",
		"lat,lon,people\n1,2,\n":     "whole number",
		"lat,lon\n-105.9,37.5\n":     "from -90 to 90",
		"lat,lon\nNaN,37.5\n":        "from -90 to 90",
		"lat,people\n1,2\n":          "lacks lon",
		"lat,lon,pop\n1,2,3\n":       "needs a column people",
		"lat,lon\n":                  "no rows",
	} {
		_, _, err := places.ReadPeople([]byte(file))
		assert.ErrorContains(t, err, cause, file)
	}
	_, _, err := places.ReadVerifiers([]byte("id,metro,lat,lon\na,A,1,2\na,B,3,4\n"), 1)
	assert.ErrorContains(t, err, "on line 2 too")
}

func TestProversAreDrawnInTheRegionByTheirCounts(t *testing.T) {
	r, err := region.Parse([]byte(`{"type":"Polygon","coordinates":[[[0,0],[2,0],[2,2],[0,2],[0,0]]]}`), region.Options{})
	require.NoError(t, err)
	people, _, err := places.ReadPeople([]byte("region,lat,lon,people\nA,1,1.99,300\n,1,0.5,100\nB,1,1,500\nA,5,5,500\n"))
	require.NoError(t, err)
	east := 0
	for _, at := range people.In("A", r).Draw(r, 400, rand.New(rand.NewPCG(1, 1))) {
		require.True(t, r.Contains(at))
		if at.Lon > 1.5 {
			east++
		}
	}
	assert.InDelta(t, 300, east, 1)
}

func FuzzRead(f *testing.F) {
	f.Add([]byte("id,metro,town,lat,lon,people,error_km\na,A,B,1,2,\"3,000\",0.1\n"))
	f.Fuzz(func(t *testing.T, file []byte) {
		people, _, _ := places.ReadPeople(file)
		for _, g := range people {
			require.True(t, g.Position.Valid() && g.Count >= 0)
		}
		_, _, _ = places.ReadSites(file)
		_, _, _ = places.ReadVerifiers(file, 1)
	})
}
