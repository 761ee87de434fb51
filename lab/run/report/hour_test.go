package report

import (
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/geo/region"
	"regioncheck/lab/check/history"
	"regioncheck/lab/run/scenario"
	"regioncheck/lab/world"
)

// BenchmarkAnHour takes an hour of made-up checks at the peak through the checker and the tally, and logs the live heap.
func BenchmarkAnHour(b *testing.B) {
	const rate, seconds = 18_000, 3600
	colorado, err := world.Region("US-CO")
	require.NoError(b, err)
	s := &scenario.Scenario{Seconds: seconds, Load: []scenario.Stream{{Rate: scenario.Rate{{0, rate}}}}}
	for b.Loop() {
		var found history.Violations
		checker := history.NewChecker(history.Truth{Regions: map[string]*region.Region{"": colorado}}, &found)
		tally := NewTally(Setting{Scenario: s}, nil, nil)
		for second := range seconds {
			checks, verdicts := make([]history.Check, rate), make([]history.Verdict, rate)
			for i := range rate {
				seq := uint64(second*rate + i + 1)
				id, savedMs := strconv.FormatUint(seq, 10), 1000*float64(seq)/rate
				answer := history.Answer{
					SentMs: savedMs - 10*rand.ExpFloat64(), GotMs: savedMs + 10*rand.ExpFloat64(), Outcome: history.Inconclusive, Reason: "too_slow", Seq: seq,
				}
				due := answer.SentMs - 30*rand.ExpFloat64()
				checks[i] = history.Check{Challenge: id, Kind: history.Honest, Lat: 39, Lon: -105, StartMs: due, IssuedMs: due, Answers: []history.Answer{answer}}
				verdicts[i] = history.Verdict{Challenge: id, Seq: seq, Outcome: answer.Outcome, Reason: answer.Reason}
			}
			tally.Add(checker.Add(checks, verdicts))
			if (second+1)%600 == 0 {
				var memory runtime.MemStats
				runtime.GC()
				runtime.ReadMemStats(&memory)
				b.Logf("%d MB after %d s", memory.HeapAlloc/1e6, second+1)
			}
		}
		tally.Add(checker.Finish(nil, 0))
		require.Empty(b, found.List())
		require.Equal(b, rate*seconds, tally.Finish(new(Readings)).Verdicts)
	}
}
