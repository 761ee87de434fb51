package record_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/internal/protocol/wire"
)

// homeWith returns the saved record of a home in Denver, whose reports are edited.
func homeWith(t *testing.T, colorado *recordtest.Colorado, link challenge.Link, edit func(i int, r *wire.Report)) *record.Record {
	t.Helper()
	c := colorado.Check(recordtest.Denver, func(terms *challenge.Terms) {
		terms.NearKm, terms.Link = new(5000.0), link
		terms.Device = &api.DevicePosition{Position: api.Point(recordtest.Denver), AccuracyKm: 0.05}
	})
	for i := range c.Record.Measurements {
		report := colorado.Report(i, recordtest.Denver)
		report.RTT += 12 * time.Millisecond
		edit(i, &report)
		c.Record.Measurements[i].Report = colorado.Sign(i, &c.Record.Challenge, report)
	}
	record.Decide(c)
	saved, err := record.Decode(c.Record.Encode())
	require.NoError(t, err)
	require.Equal(t, c.Record.Finding(), saved.Finding())
	return saved
}

func TestTheGapIsTheSecondLeastOfTheValidReports(t *testing.T) {
	const udp, void = 100, 101
	colorado := recordtest.NewColorado(t)
	for name, c := range map[string]struct {
		gapsMs [6]int
		want   *float64
		doubt  api.Doubt
	}{
		"jitter":                  {[6]int{9, 1, 11, 4, 10, 9}, new(4.0), ""},
		"a proxy":                 {[6]int{9, 10, 11, 9, 10, 9}, new(9.0), api.DoubtTCPGap},
		"a proxy and a liar":      {[6]int{0, 10, 11, 9, 10, 10}, new(9.0), api.DoubtTCPGap},
		"void reports":            {[6]int{void, void, 11, 9, 10, 10}, new(10.0), api.DoubtTCPGap},
		"a TCP slower than a key": {[6]int{-5, -1, 3, 3, 3, 3}, new(0.0), ""},
		"one over WebSocket":      {[6]int{0, udp, udp, udp, udp, udp}, nil, api.DoubtTCPGap},
	} {
		f := homeWith(t, colorado, challenge.Link{MaxTCPGapMs: 8}, func(i int, r *wire.Report) {
			switch r.RTT = r.RTT.Round(time.Microsecond); c.gapsMs[i] {
			case udp:
			case void:
				r.TCP, r.Status = r.RTT, wire.Stalled
			default:
				r.TCP = r.RTT - time.Duration(c.gapsMs[i])*time.Millisecond
			}
		}).Finding()
		assert.Equal(t, []any{c.want, c.doubt}, []any{f.TCPGapMs, f.Doubt}, name)
	}
}

func TestAReportWithTCPsRoundTripCountsOnlyIfThatWasAskedFor(t *testing.T) {
	rec := homeWith(t, recordtest.NewColorado(t), challenge.Link{}, func(_ int, r *wire.Report) { r.TCP = time.Millisecond })
	assert.Equal(t, api.DiscardBadSignature, rec.Measurements[0].Discard)
}

func TestAnyTwoReportsWithinTheirNearTripsMeetTheLimit(t *testing.T) {
	colorado, random := recordtest.NewColorado(t), rand.New(rand.NewPCG(1, 2))
	for range 100 {
		km, two := 1000+8000*random.Float64(), random.Perm(len(colorado.Verifiers))[:2]
		f := homeWith(t, colorado, challenge.Link{PatienceMs: 2000}, func(i int, r *wire.Report) {
			if v := colorado.Verifiers[i]; i == two[0] || i == two[1] {
				r.RTT = judge.NearTrip(colorado.Region, geo.Point(v.Position), v.ErrorKm, km, judge.DefaultSpeed)
			} else {
				r.RTT = 150 * time.Millisecond
			}
		}).Finding()
		require.NotNil(t, f.MaxKmOutside)
		assert.LessOrEqual(t, *f.MaxKmOutside, km)
		assert.Greater(t, *f.MaxKmOutside, 0.9*km-300, "and little less would not")
	}
}

func TestANearTripNeverGivesADiscThatStandsForTheWholeEarth(t *testing.T) {
	colorado := recordtest.NewColorado(t)
	for km := 9000.0; km <= api.MaxNearKm; km += 500 {
		f := homeWith(t, colorado, challenge.Link{PatienceMs: 2000}, func(i int, r *wire.Report) {
			v := colorado.Verifiers[i]
			r.RTT = judge.NearTrip(colorado.Region, geo.Point(v.Position), v.ErrorKm, km, judge.DefaultSpeed)
		}).Finding()
		require.NotNil(t, f.MaxKmOutside, km)
		assert.LessOrEqual(t, *f.MaxKmOutside, km)
	}
}
