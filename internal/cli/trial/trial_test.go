package trial_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cli/trial"
	"regioncheck/internal/draw/drawtest"
	"regioncheck/internal/geo"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/record/recordtest"
)

// Each row of the table must be what the service would have signed, had the asks had that limit.
func TestALimitsRowIsWhatAskingWithItWouldHaveGiven(t *testing.T) {
	colorado, random := recordtest.NewColorado(t), rand.New(rand.NewPCG(3, 4))
	tally := trial.NewTally(new(333.0))
	type counts struct{ refused, taken int }
	want := map[float64]*counts{0: {}, 25: {}, 100: {}, 333: {}, 750: {}, api.MaxNearKm: {}}
	for range 60 {
		key := geo.Destination(recordtest.Denver, 360*random.Float64(), 700*random.Float64())
		device := &api.DevicePosition{Position: api.Point(geo.Destination(key, geo.Bearing(key, recordtest.Denver), 200*random.Float64())), AccuracyKm: 30}
		reference := []api.Reference{api.ReferencePass, api.ReferenceFail, ""}[random.IntN(3)]
		asked := func(km float64) *record.Record {
			c := colorado.Check(key, func(terms *challenge.Terms) {
				terms.NearKm, terms.Device, terms.Reference = &km, device, reference
				terms.Dated, terms.ByDiscs = true, true
			})
			record.Decide(c)
			return c.Record
		}
		saved := asked(50)
		check, _ := trial.CheckOf(saved, 0, nil)
		require.Equal(t, saved.Judgement.Decision, check.Decision)
		tally.Add(&check)
		for km, counted := range want {
			signed := asked(km).Judgement
			again, _ := trial.CheckOf(saved, 0, &km)
			require.Equal(t, []any{signed.Decision, signed.Doubt}, []any{again.Decision, again.Doubt})
			if taken := signed.Decision != api.DecisionNeither; taken && reference == api.ReferenceFail {
				counted.taken++
			} else if !taken && reference == api.ReferencePass {
				counted.refused++
			}
		}
	}
	require.NotEqual(t, want[0], want[750], "the limit matters to these")
	region := tally.Regions()[0]
	for _, limit := range region.Limits {
		if counted := want[limit.NearKm]; counted != nil {
			assert.Equal(t, *counted, counts{limit.PassesRefused, limit.FailsTaken}, limit.NearKm)
			assert.InDelta(t, float64(counted.refused)/float64(region.Passed), limit.PassesRefusedShare, 1e-9)
			delete(want, limit.NearKm)
		}
	}
	assert.Empty(t, want)
	assert.InDelta(t, 1, region.Confirmed+region.Near+region.Neither, 1e-9)
}

func TestWhatEveryGateRefusesIsNotCountedAsTaken(t *testing.T) {
	colorado := recordtest.NewColorado(t)
	atBorder := geo.Point{Lat: 40.9973, Lon: -104.9} // 300 m inside, which is 8 s
	const issuedMs = 1_800_000_000_900
	for name, test := range map[string]struct {
		at            geo.Point
		ageMs, tookMs int64
		flags         uint64
		want          string
	}{
		"a new position":                         {atBorder, 0, 200, 0, "near "},
		"a life of 0 s":                          {atBorder, 15_000, 50, 0, "neither stale"},
		"a life of 1 s":                          {atBorder, 7000, 50, 0, "near "},
		"a life that ends during the check":      {atBorder, 7000, 200, 0, "neither stale"},
		"a flag, at the border":                  {atBorder, 15_000, 50, 1, "neither device_flagged"},
		"a flag that rule 3 signed as confirmed": {recordtest.Denver, 0, 50, 1, "neither device_flagged"},
	} {
		c := colorado.Check(test.at, func(terms *challenge.Terms) {
			terms.NearKm, terms.Device = new(500.0), &api.DevicePosition{Position: api.Point(test.at), AccuracyKm: 0.05}
			terms.IssuedMs, terms.MeasuredMs, terms.DeviceFlags = issuedMs, issuedMs-test.ageMs, test.flags
			terms.Recheck.SpeedKmh = 105
		})
		record.Decide(c)
		check, _ := trial.CheckOf(c.Record, issuedMs+test.tookMs, nil)
		assert.Equal(t, test.want, fmt.Sprint(check.Decision, " ", check.Doubt), name)
		assert.Equal(t, check.Decision == api.DecisionNeither, math.IsInf(check.LeastKm, 1), "%s: no limit takes it", name)
	}
}

func TestAReportListsAFewDisagreementsAndCountsAll(t *testing.T) {
	tally := trial.NewTally(nil)
	for i := range 5000 {
		tally.Add(&trial.Check{Challenge: fmt.Sprint("id-", i), Region: "US-CO", Decision: api.DecisionNear, Reference: api.ReferencePass, LeastKm: 900})
	}
	for i := range 12 {
		tally.Add(&trial.Check{Challenge: fmt.Sprint("taken-", i), Region: "US-CO", Decision: api.DecisionNear, Reference: api.ReferenceFail, LeastKm: 1000})
	}
	tally.Add(&trial.Check{Challenge: "refused", Region: "US-CO", Decision: api.DecisionNeither, Doubt: api.DoubtUnmeasured, Reference: api.ReferencePass, LeastKm: math.Inf(1)})
	tally.Add(&trial.Check{Region: "<none>", Decision: api.DecisionConfirmed})
	report := trial.Report{Tenant: "north<line>", Regions: tally.Regions()}
	var text strings.Builder
	report.Write(&text)
	for _, line := range []string{
		"US-CO: 5013 checks, of which 0.0% confirmed, >99.9% near and <0.1% neither",
		"Of the reference's 5001 passes, 1 would have been refused.\n    refused\n",
		"Of its 12 fails, 12 would have been taken.", "taken-4\n    and 7 more",
		"  0\t100.0%\t5001\t0.0%\t0\n  750\t100.0%\t5001\t0.0%\t0\n  1000\t<0.1%\t1\t100.0%\t12\n",
		"No ask had a reference",
	} {
		assert.Contains(t, text.String(), line)
	}
	words := drawtest.Read(t, report.Picture()).Words()
	assert.Contains(t, words, "north<line>")
	assert.Contains(t, words, "US-CO The reference passed 5001 and failed 12")
	assert.NotContains(t, words, "<none>")
	assert.Contains(t, drawtest.Read(t, new(trial.Report).Picture()).Words(), "No ask in this period had a reference.")
}

func TestEachKindOfNetworkGetsALimitOfItsOwn(t *testing.T) {
	tally := trial.NewTally(nil)
	add := func(network api.Network, reference api.Reference, km float64) {
		tally.Add(&trial.Check{Region: "US-CO", Network: network, Decision: api.DecisionNear, Reference: reference, LeastKm: km, TCPGapMs: new(km / 100)})
	}
	for i := range 100 {
		add(api.NetworkCable, api.ReferencePass, 1010+10*float64(i))
		add(api.NetworkMobile, api.ReferencePass, 2050+50*float64(i))
		add(api.NetworkCable, api.ReferenceFail, 1810+10*float64(i))
	}
	add(api.NetworkCable, api.ReferencePass, math.Inf(1))
	add(api.NetworkSatellite, api.ReferencePass, 4000)
	var text strings.Builder
	(&trial.Report{Regions: tally.Regions()}).Write(&text)
	assert.Contains(t, text.String(), "  all\t302\t6800\t2.5%\t100.0%\n  cable\t201\t2000\t1.0%\t20.0%\n  mobile\t100\t6900\t2.0%\t0.0%\n  satellite\t1\t-\ttoo few passes")
	assert.Contains(t, text.String(), "Of mobile passes with a gap, 99% meet a max_tcp_gap_ms of 70.")
}
