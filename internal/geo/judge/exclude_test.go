package judge_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
)

func TestOneLiarExcludesNoTruePlaceAndTwoDiscsDo(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 5))
	for range 500 {
		prover := lonLat(360*random.Float64()-180, 160*random.Float64()-80)
		in := judge.Input{Speed: judge.DefaultSpeed, Valid: round(prover, 10+3000*random.Float64(), 0, 0, 90, 180, 270)}
		device := geo.Circle{Centre: geo.Destination(prover, 360*random.Float64(), 5*random.Float64()), RadiusKm: 5}
		in.Valid[0].RTT = time.Microsecond
		require.False(t, in.Excludes(device), prover)
		in.Valid[1].RTT = time.Microsecond
		require.True(t, in.Excludes(device), prover)
	}
}

// It pins, to the last bit, the accuracy at which each place stops being excluded.
func TestExclusionsAreTheSameEverywhere(t *testing.T) {
	random, digest := rand.NewPCG(2, 2), sha256.New()
	draw := func(n uint64) float64 { return float64(random.Uint64()%(n*1000)) / 1000 }
	for range 300 {
		in := judge.Input{Speed: judge.DefaultSpeed}
		for range 4 {
			in.Valid = append(in.Valid, round(lonLat(2, 42), draw(900), draw(50), draw(360))...)
		}
		place := lonLat(draw(40)-18, 22+draw(40))
		excluded, kept := 0.0, geo.HalfTurnKm
		for range 80 {
			if km := float64((excluded + kept) / 2); in.Excludes(geo.Circle{Centre: place, RadiusKm: km}) {
				excluded = km
			} else {
				kept = km
			}
		}
		fmt.Fprintln(digest, excluded)
	}
	assert.Equal(t, "964a06c26b348e9878a79f5b30673d91", fmt.Sprintf("%x", digest.Sum(nil)[:16]))
}
