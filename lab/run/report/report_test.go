package report

import (
	"encoding/xml"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/geo/region"
	"regioncheck/lab/check/history"
	"regioncheck/lab/run/scenario"
	"regioncheck/lab/world"
)

// steady is ten seconds of confirmed checks, evenly spaced. Each waits 25 ms, of which 20 are flight.
func steady(checks int) *history.Record {
	colorado, _ := world.Region("US-CO")
	r := &history.Record{Truth: history.Truth{Regions: map[string]*region.Region{"R": colorado}}}
	for i := range checks {
		at, id := float64(10_000*i)/float64(checks), strconv.Itoa(i)
		r.Checks = append(r.Checks, history.Check{
			Challenge: id, Tenant: "t", Region: "R", Kind: history.Honest, Hint: true, Provable: true,
			StartMs: at, LateMs: 0.25, IssuedMs: at + 1, FlightMs: 20,
			Answers: []history.Answer{{SentMs: at + 22, GotMs: at + 25, Outcome: history.Confirmed}},
			Links:   []history.Link{{Verifier: "v", InjectedUs: 1000, LateUs: 40}},
		})
		r.Audit = append(r.Audit, history.Verdict{Challenge: id, Evidence: history.Evidence{
			Measurements: []history.Measurement{{Verifier: "v", RTTUs: 1050}},
		}})
	}
	return r
}

func build(record *history.Record, usage Usage) *Report {
	s := &scenario.Scenario{Seconds: 10, Load: []scenario.Stream{{Rate: scenario.Rate{{0, 50}, {2, 100}}}}}
	tally := NewTally(Setting{Scenario: s, Scale: 1, Slow: 1}, record.Faults, nil)
	// The figures must not depend on how the run is cut up, or on the order of the parts.
	for to := len(record.Checks); to > 0; to -= 333 {
		from := max(0, to-333)
		part := &history.Record{Truth: record.Truth, Checks: record.Checks[from:to], Audit: record.Audit[from:to]}
		for i := range part.Audit {
			part.Saved = append(part.Saved, &part.Audit[i])
		}
		tally.Add(part)
	}
	return tally.Finish(&Readings{Usage: usage})
}

func TestFiguresOfASteadyRun(t *testing.T) {
	usage := Usage{}
	for second := range 10 {
		usage.Add("verifier", second, Sample{Cores: 0.01, Busiest: 0.01, PeakMB: 20})
		usage.Add("verifier", second, Sample{Cores: 0.03, Busiest: 0.03, PeakMB: 10})
	}
	r := build(steady(1000), usage)
	assert.Equal(t, Share{1000, 1000}, r.Honest.Hinted)
	assert.Equal(t, Peak{Seconds: 8, Due: 100, Verdicts: 100, Worst: 100, Best: 100}, r.Peak)
	assert.Equal(t, Spread{800, 25, 25, 25, 25, 25, 25}, r.Waits.Peak)
	assert.Equal(t, Ms(5), r.Waits.PeakOverFlight.P99)
	assert.Equal(t, []Ms{1, 0.25}, []Ms{r.Waits.Ask.P50, r.Waits.Late.P50})
	assert.Equal(t, 3, r.MostInFlight)
	assert.Equal(t, map[string]int{"v": 1000}, r.Picks)
	assert.InDelta(t, 0.04, float64(r.Inflation.Lab.P99), 1e-9)
	assert.InDelta(t, 0.01, float64(r.Inflation.Product.P99), 1e-9)
	assert.InDelta(t, 400, r.Costs[0].PeakCPUMicros, 1e-6)
	assert.InDelta(t, 20, r.Costs[0].MemoryMB, 0)

	lines := strings.Split(strings.TrimSpace(string(r.Summary())), "\n")
	assert.Regexp(t, `^RESULT ok checks=1000 .* p99_ms=25.0 .* verifier_us=400 `, lines[len(lines)-1])
	assert.NoError(t, xml.Unmarshal(r.Plot(), new(struct{})))
}

func TestACheckWithNoVerdictWaitsForever(t *testing.T) {
	record := steady(1000)
	for i := range 11 {
		c := &record.Checks[500+i]
		c.Challenge, c.Answers = "", []history.Answer{{GotMs: c.StartMs + 2, Outcome: history.RetryLater, RetryAfterMs: float64(100 * (i + 1))}}
	}
	r := build(record, nil)
	assert.Equal(t, Ms(25), r.Waits.Honest.P90)
	assert.Equal(t, Ms(endless), r.Waits.Honest.P99)
	assert.Equal(t, Share{989, 1000}, r.Honest.Hinted)
	assert.Equal(t, Share{989, 989}, r.Honest.OfIssued)
	assert.Equal(t, Spread{11, 100, 600, 1000, 1100, 1100, 1100}, r.RetryLater.After)
	assert.Equal(t, 11, r.Timeline[5].RetryLater)
	text, err := json.Marshal(r)
	require.NoError(t, err)
	assert.Contains(t, string(text), `"p99_ms":"endless"`)
}

func TestWhatAFaultCost(t *testing.T) {
	record := steady(1000)
	record.Faults = []history.Fault{{FromMs: 3000, ToMs: 3200, Do: "kill", Node: "a"}, {FromMs: 3002, ToMs: 3203, Do: "kill", Node: "b"}}
	for i := 300; i < 370; i++ {
		record.Checks[i].Answers[0] = history.Answer{GotMs: 3720, Outcome: history.Inconclusive}
	}
	r := build(record, nil)
	assert.Equal(t, []Outage{{
		FromMs: 3000, ToMs: 3200, Do: "kill", Nodes: []string{"a", "b"}, Pause: 705, Missed: Share{0, 245}, OfProvable: Share{0, 20},
		Hinted: Share{0, 20}, NormalAfter: 500,
		Answered: Share{Count: 220, Of: 220}, Before: Spread{Count: 275, Min: 25, P50: 25, P90: 25, P99: 25, P999: 25, Max: 25},
	}}, r.Faults)
	assert.Equal(t, Ms(25), r.Waits.OutsideFaults.Max)
	assert.Equal(t, 72, r.MostInFlight)

	for i := 300; i < 1000; i++ {
		record.Checks[i].Answers[0].Outcome = history.Lost
	}
	r = build(record, nil)
	assert.Equal(t, Ms(endless), r.Faults[0].Pause)
	assert.Equal(t, Ms(endless), r.Faults[0].NormalAfter)
}

func TestARunWithNoChecksStillReports(t *testing.T) {
	r := build(&history.Record{}, nil)
	_, err := json.Marshal(r)
	require.NoError(t, err)
	assert.Contains(t, string(r.Summary()), "checks=0")
	assert.NotContains(t, string(r.Plot()), "NaN")
}

func TestSharesRoundDown(t *testing.T) {
	assert.Equal(t, "99.99%", Share{999_999, 1_000_000}.String())
}

func BenchmarkWholeKickOff(b *testing.B) {
	record := steady(1_200_000)
	record.Faults = []history.Fault{{FromMs: 3000, ToMs: 4000}}
	for b.Loop() {
		build(record, nil)
	}
}

func TestAMissIsAnHonestCheckWithNoVerdictInTime(t *testing.T) {
	record := steady(3000)
	takes := func(i int, ms float64) { record.Checks[i].Answers[0].GotMs = record.Checks[i].StartMs + ms }
	takes(0, 1000)
	takes(1, 1001) // missed
	takes(2, 1999)
	takes(3, 2001) // missed
	record.Checks[2].Server, record.Checks[3].Server = true, true
	record.Checks[4].Answers[0].Outcome = history.RetryLater // missed
	record.Checks[5].Answers[0].Outcome = history.Refused    // missed
	record.Checks[6].Answers[0].Outcome = history.Inconclusive
	takes(7, 5000)
	record.Checks[7].Kind = "outside"
	r := build(record, nil)
	assert.Equal(t, Share{4, 2999}, r.Honest.Missed)
	assert.Equal(t, 1334, r.Honest.MissedPerMillion)
	assert.Contains(t, string(r.Summary()), " missed_per_million=1334 ")
}

func TestAPercentileErrsUpwardsAndLittle(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	var halves [2]times
	all := make([]float64, 100_000)
	for i := range all {
		all[i] = 50*rng.ExpFloat64() - 40
		halves[i%2].add(all[i])
	}
	halves[0].merge(&halves[1])
	slices.Sort(all)
	s := halves[0].spread()
	assert.Equal(t, []Ms{Ms(all[0]), Ms(all[len(all)-1])}, []Ms{s.Min, s.Max})
	for rank, got := range map[int]Ms{50_000: s.P50, 90_000: s.P90, 99_000: s.P99} {
		assert.GreaterOrEqual(t, float64(got), all[rank-1])
		assert.InEpsilon(t, all[rank-1], float64(got), 0.004)
	}
}

func TestSpansShowWhatGrows(t *testing.T) {
	s := &scenario.Scenario{Seconds: 1200, Chores: &scenario.Chores{}, Load: []scenario.Stream{{Rate: scenario.Rate{{0, 1}}}}}
	tally, readings, record := NewTally(Setting{Scenario: s}, nil, nil), NewReadings(), new(history.Record)
	for second := range 1200 {
		due, span := float64(1000*second), second/300
		answers := []history.Answer{{Outcome: history.Confirmed, GotMs: due + float64(90+10*span)}}
		record.Checks = append(record.Checks, history.Check{Kind: history.Honest, StartMs: due, Answers: answers})
		readings.Usage.Add("replica", second, Sample{})
		readings.Memory.Add("replica-1", span, float64(second+1))
		readings.Packing.Add(second, PackingSample{Unpacked: 1000 + second%100, Packs: second / 100})
		readings.Chores = append(readings.Chores, ChoreSample{FeedBehind: second / 2})
	}
	tally.Add(record)
	summary := strings.Join(strings.Fields(string(tally.Finish(&readings).Summary())), " ")
	for _, want := range []string{
		"wait at p99, ms 90 100 110 120 +20.0%", "replica-1, MB 300 600 900 1200 +100.0%",
		"Packing kept up. Archiving did not run.", "The feed FELL BEHIND.",
	} {
		assert.Contains(t, summary, want)
	}
}
