package load

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/lab/check/history"
	"regioncheck/lab/link"
	"regioncheck/lab/run/scenario"
	"regioncheck/lab/world"
)

// gameDay returns the geography of a scenario, and a source of its checks.
func gameDay(tb testing.TB, delays string) (*Geography, func() *history.Check) {
	tb.Helper()
	s, err := scenario.Load("three-sites")
	require.NoError(tb, err)
	planned, err := world.Fleet(s.Fleet)
	require.NoError(tb, err)
	var fleet []link.Verifier
	for _, v := range planned {
		fleet = append(fleet, link.Verifier{ID: v.ID, Metro: v.Metro, Position: v.Position, ErrorKm: v.ErrorKm})
	}
	g, err := NewGeography(Config{Fleet: link.NewFleet(fleet), Map: delays})
	require.NoError(tb, err)
	crowds, err := newCrowds(s)
	require.NoError(tb, err)
	rng := rand.New(rand.NewPCG(1, 1))
	return g, func() *history.Check {
		c := crowds[rng.IntN(20)/19] // One in twenty is a server.
		p := c.prover(c.draw(rng))
		return &history.Check{Kind: p.Kind, Region: p.Region, Lat: p.Position.Lat, Lon: p.Position.Lon}
	}
}

func judgedWhole(g *Geography, c *history.Check) bool {
	r, _ := world.Region(c.Region) // The crowd has found it.
	return g.WholeFleet(r, geo.Point{Lat: c.Lat, Lon: c.Lon}) == api.Confirmed
}

func TestShortcutsAgreeWithJudgingTheWholeFleet(t *testing.T) {
	for _, delays := range []string{"fibre", "backbone", "internet"} {
		g, next := gameDay(t, delays)
		for range 400 {
			c := next()
			require.Equal(t, judgedWhole(g, c), g.provable(c), "%+v on %s", c, delays)
		}
	}
}

func BenchmarkProvable(b *testing.B) {
	g, next := gameDay(b, "fibre")
	b.Run("whole", func(b *testing.B) {
		for b.Loop() {
			judgedWhole(g, next())
		}
	})
	b.Run("shortcuts", func(b *testing.B) {
		for b.Loop() {
			g.provable(next())
		}
	})
}
