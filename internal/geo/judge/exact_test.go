package judge_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"

	"regioncheck/api"
	"regioncheck/internal/geo/judge"
)

// Old verdicts are judged again on other machines by later versions, so not one bit of a
// result may depend on the processor or change unnoticed. GOAMD64=v3 fuses as arm64 does.
func TestResultsAreTheSameEverywhere(t *testing.T) {
	r := polygon(t, lonLat(2, 42), `[[0,40],[10,41],[7,45],[10,50],[0,50],[0,40]],[[3,44],[4,46],[5,44],[3,44]]`)
	for want, judged := range map[string]func(judge.Input, int) []any{
		"2b7915a87b8a5f722bfb6e4c568bb576": func(in judge.Input, _ int) []any {
			in.Policy = waived
			got := judge.ByFirstRule(in)
			return []any{got.Outcome, got.Reason, got.Counted, got.Within, got.MaxKmOutside, got.Anchored}
		},
		"73dfdf62cd640aa6fbb7a206f4c5e78a": func(in judge.Input, i int) []any {
			in.Policy = []api.Policy{{}, {TwoAnchors: true}, noAnchor, noLiar, waived}[i%5]
			got := judge.Judge(in)
			return []any{got.Outcome, got.Reason, got.Counted, got.Within, got.MaxKmOutside, got.MinKmInside, got.Anchored}
		},
	} {
		random, digest := rand.NewPCG(1, 1), sha256.New()
		draw := func(n uint64) float64 { return float64(random.Uint64()%(n*1000)) / 1000 }
		for i := range 3000 {
			prover, spareKm := lonLat(draw(14)-2, 38+draw(14)), uint64(1)<<(i%14)
			in := judge.Input{Region: r, Speed: judge.DefaultSpeed}
			for range 1 + i%8 {
				in.Valid = append(in.Valid, round(prover, draw(900), draw(spareKm)-0.1, draw(360))...)
			}
			fmt.Fprintln(digest, judged(in, i)...)
		}
		assert.Equal(t, want, fmt.Sprintf("%x", digest.Sum(nil)[:16]))
	}
}
