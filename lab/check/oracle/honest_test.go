package oracle_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/geo/judge"
	"regioncheck/lab/check/oracle"
	"regioncheck/lab/link"
	"regioncheck/lab/world"
)

// The world's bettors on fibre, heard by eight verifiers. No case is excused for being close.
func TestJudgeConfirmsTheHonestProversThatTheOracleCan(t *testing.T) {
	fibre, err := world.MapNamed("fibre")
	require.NoError(t, err)
	rng := rand.New(rand.NewPCG(*seed, 0))
	var can, does int
	for _, a := range loadWorld(t) {
		towns, err := world.TownsOf(a.name)
		if err != nil {
			continue // a country
		}
		for range *cases / 100 {
			path := link.Path{Map: fibre, Position: towns.Draw(rng), Seed: rng.Uint64()}
			c := trial{arena: a, Case: oracle.Case{Shape: a.shape, Centre: a.centre, Speed: judge.DefaultSpeed}}
			for _, i := range rng.Perm(80)[:api.MaxVerifiers] {
				v := a.fleet[i]
				c.Reports = append(c.Reports, oracle.Report{
					Metro: v.Metro, Position: oracle.Place(v.Position), ErrorKm: world.PositionErrorKm,
					RTT: path.TypicalRoundTrip(&link.Verifier{Metro: v.Metro, Position: v.Position}),
				})
			}
			if c.Outcome() == api.Confirmed {
				can++
				if c.judge().Outcome == api.Confirmed {
					does++
				}
			}
		}
	}
	t.Logf("the judge confirmed %d of the oracle's %d", does, can)
	assert.Greater(t, can, *cases/100)
	assert.GreaterOrEqual(t, float64(does), 0.999*float64(can))
}
