package record_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/internal/protocol/wire"
)

func TestOutcomeFollowsThePosition(t *testing.T) {
	colorado := recordtest.NewColorado(t)
	want := map[geo.Point]api.Outcome{
		recordtest.Denver: api.Confirmed, recordtest.Cheyenne: api.Inconclusive, recordtest.Casper: api.Rejected,
	}
	for at, outcome := range want {
		c := colorado.Check(at)
		record.Decide(c)
		j := c.Record.Judgement
		assert.Equal(t, outcome, j.Outcome, at)
		assert.LessOrEqual(t, geo.DistanceKm(at, geo.Point(j.Within.Centre)), j.Within.RadiusKm)
	}
}

// Colorado is not surrounded without Albuquerque, so losing that one report must cost the verdict.
func TestAnUnfitReportNeverCounts(t *testing.T) {
	const abq = 2
	colorado := recordtest.NewColorado(t)
	resigned := func(edit func(*wire.Report)) func(*record.Record) {
		return func(rec *record.Record) {
			report := colorado.Report(abq, recordtest.Denver)
			edit(&report)
			rec.Measurements[abq].Report = colorado.Sign(abq, &rec.Challenge, report)
		}
	}
	for name, test := range map[string]struct {
		spoil func(*record.Record)
		want  api.Discard
	}{
		"withheld":     {func(r *record.Record) { r.Measurements[abq].Report = nil }, api.DiscardMissing},
		"known paused": {func(r *record.Record) { r.Measurements[abq].Health = api.DiscardPaused }, api.DiscardPaused},
		"known down":   {func(r *record.Record) { r.Measurements[abq].Health = api.DiscardDown }, api.DiscardDown},
		"revoked":      {func(r *record.Record) { r.Measurements[abq].Health = api.DiscardRevoked }, api.DiscardRevoked},
		"stalled":      {resigned(func(r *wire.Report) { r.Status = wire.Stalled }), api.DiscardPaused},
		"clock jumped": {resigned(func(r *wire.Report) { r.Status = wire.ClockJumped }), api.DiscardClockJumped},
		"unanswered":   {resigned(func(r *wire.Report) { r.Status = wire.TooFewAnswers }), api.DiscardTooFewAnswers},
		"another run":  {resigned(func(r *wire.Report) { r.Run++ }), api.DiscardRestarted},
		"slow":         {resigned(func(r *wire.Report) { r.RTT = time.Second }), api.DiscardTooSlow},
		"another verifier's": {
			func(r *record.Record) { r.Measurements[abq].Report = r.Measurements[0].Report }, api.DiscardBadSignature,
		},
		"signed by another verifier": {func(r *record.Record) {
			r.Measurements[abq].Report = colorado.Sign(0, &r.Challenge, colorado.Report(abq, recordtest.Denver))
		}, api.DiscardBadSignature},
		"another challenge's": {func(r *record.Record) {
			r.Measurements[abq] = colorado.Check(recordtest.Denver).Record.Measurements[abq]
		}, api.DiscardBadSignature},
		"another subject key's": {func(r *record.Record) {
			other := r.Challenge
			other.SubjectKey = recordtest.NewSigner(t).Public()
			r.Measurements[abq].Report = colorado.Sign(abq, &other, colorado.Report(abq, recordtest.Denver))
		}, api.DiscardBadSignature},
	} {
		t.Run(name, func(t *testing.T) {
			before, spoilt, after := colorado.Check(recordtest.Denver), colorado.Check(recordtest.Denver), colorado.Check(recordtest.Denver)
			test.spoil(spoilt.Record)
			record.Decide(before, spoilt, after)
			assert.Equal(t, test.want, spoilt.Record.Measurements[abq].Discard)
			assert.Equal(t, api.Inconclusive, spoilt.Record.Judgement.Outcome)
			assert.Equal(t, api.Confirmed, before.Record.Judgement.Outcome, "its neighbours in the batch are unharmed")
			assert.Equal(t, api.Confirmed, after.Record.Judgement.Outcome)
		})
	}
}

func TestNoAlteredByteOfAReportCounts(t *testing.T) {
	c := recordtest.NewColorado(t).Check(recordtest.Denver)
	w := &c.Record.Measurements[0]
	honest := w.Report
	for i := range honest {
		w.Report = slices.Clone(honest)
		w.Report[i] ^= 1
		record.Decide(c)
		require.Equal(t, api.DiscardBadSignature, w.Discard, "byte %d", i)
	}
}

func TestVerifiersThatAreDownAreNamedOnlyWhereMoreCouldHelp(t *testing.T) {
	colorado := recordtest.NewColorado(t)
	elsewhere := func(terms *challenge.Terms) { terms.Expect = []netip.Prefix{netip.MustParsePrefix("198.51.100.7/32")} }
	for want, test := range map[api.Reason]struct {
		at   geo.Point
		edit func(*challenge.Terms)
	}{
		"":                        {recordtest.Denver, func(*challenge.Terms) {}},
		api.ReasonOutside:         {recordtest.Casper, func(*challenge.Terms) {}},
		api.ReasonVerifiersDown:   {recordtest.Cheyenne, func(*challenge.Terms) {}},
		api.ReasonAddressMismatch: {recordtest.Denver, elsewhere},
	} {
		usual, down := colorado.Check(test.at, test.edit), colorado.Check(test.at, test.edit, func(terms *challenge.Terms) { terms.VerifiersDown = true })
		record.Decide(usual, down)
		usual.Record.Judgement.Reason = want
		assert.Equal(t, usual.Record.Judgement, down.Record.Judgement, "nothing else changes")
	}
}

func BenchmarkDecide(b *testing.B) {
	colorado := recordtest.NewColorado(b)
	for _, together := range []int{1, 4, 16, 64} {
		b.Run(fmt.Sprint(together), func(b *testing.B) {
			cases := make([]record.Case, together)
			for i := range cases {
				cases[i] = colorado.Check(recordtest.Denver)
			}
			for b.Loop() {
				record.Decide(cases...)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*together), "µs/check")
		})
	}
}
