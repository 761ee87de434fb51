package world_test

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/geo"
	"regioncheck/lab/world"
)

func TestMatchVerifiers(t *testing.T) {
	all, err := world.MatchVerifiers()
	require.NoError(t, err)
	require.Len(t, all, 400)

	some, err := world.MatchVerifiers("den-*", "den-1", "slc-1")
	require.NoError(t, err)
	require.Len(t, some, 2)

	_, err = world.MatchVerifiers("den-1", "nowhere-*")
	require.ErrorContains(t, err, "nowhere-*")
}

func TestFiftyServersAreMisplaced(t *testing.T) {
	servers, misplaced := 0, 0
	for _, site := range world.Sites() {
		r, err := world.Region(site.Promised)
		require.NoError(t, err)
		servers += site.Servers
		if !r.Contains(site.Position) {
			misplaced += site.Servers
		}
	}
	require.Equal(t, 9000, servers)
	require.Equal(t, 50, misplaced)
}

func TestBettorsLiveInTheirState(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	states := 0
	for _, id := range world.RegionIDs() {
		r, err := world.Region(id)
		require.NoError(t, err)
		towns, err := world.TownsOf(id)
		if err != nil {
			continue
		}
		states++
		for range 200 {
			require.True(t, r.Contains(towns.Draw(rng)))
		}
	}
	require.Equal(t, 14, states)
}

func TestWeightsSkipZero(t *testing.T) {
	var w world.Weights
	for _, weight := range []float64{0, 1, 0, 3} {
		w.Add(weight)
	}
	rng := rand.New(rand.NewPCG(1, 2))
	var counts [4]int
	for range 4000 {
		counts[w.Draw(rng)]++
	}
	require.Zero(t, counts[0]+counts[2])
	require.InDelta(t, 3000, counts[3], 150)
}

func TestMapNamed(t *testing.T) {
	m, err := world.MapNamed("broadband")
	require.NoError(t, err)
	require.Equal(t, [2]float64{8, 15}, m.AccessMs)
	_, err = world.MapNamed("dialup")
	require.ErrorContains(t, err, "fibre")
}

func TestAFleetFromAFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fleet.csv")
	require.NoError(t, os.WriteFile(path, []byte("id;metro;lat;lon;error_km\r\na-1;A;1,5;2;\r\nb-1;B;3;4;0,1\r\n"), 0o600))
	fleet, err := world.Fleet(path)
	require.NoError(t, err)
	require.Equal(t, []world.Verifier{
		{ID: "a-1", Metro: "A", Position: geo.Point{Lat: 1.5, Lon: 2}, ErrorKm: 1},
		{ID: "b-1", Metro: "B", Position: geo.Point{Lat: 3, Lon: 4}, ErrorKm: 0.1},
	}, fleet)

	_, err = world.Fleet("second")
	require.ErrorContains(t, err, "not first, planned, thousand or a file")
}
