package watch

import (
	"math"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"regioncheck/api"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/worker/watch/state"
)

func TestOnlyAnAnchorIsAWitnessAndAMissingReportIsSlow(t *testing.T) {
	rec := &record.Record{Judgement: record.Judgement{Outcome: api.Confirmed}}
	rec.Challenge.Speed = api.LeastSpeed
	add := func(name string, m record.Measurement) {
		rec.Challenge.Picks = append(rec.Challenge.Picks, challenge.Pick{Verifier: name})
		rec.Measurements = append(rec.Measurements, m)
	}
	measured := func(name string, rtt time.Duration) {
		report := wire.Report{Verifier: name, Status: wire.Measured, Data: true, Addr: netip.IPv6Loopback(), RTT: rtt, Limit: time.Millisecond, Slow: 2}
		add(name, record.Measurement{Report: report.Append(nil)})
	}
	add("left-out", record.Measurement{Discard: api.DiscardMissing})
	add("unfit", record.Measurement{Health: api.DiscardDown, Discard: api.DiscardDown})
	add("paused", record.Measurement{Discard: api.DiscardPaused})
	measured("no-anchor", 900*time.Microsecond)
	measured("anchor", 200*time.Microsecond)
	assert.Equal(t, &state.Answers{
		MomentMs: 1, Slow: map[string]uint8{"left-out": math.MaxUint8, "no-anchor": 2, "anchor": 2}, Anchors: state.Witnesses{"anchor"},
	}, answersOf(rec, 1))

	measured("third", 300*time.Microsecond)
	measured("best", 100*time.Microsecond)
	assert.Equal(t, state.Witnesses{"best", "anchor"}, answersOf(rec, 1).Anchors)
	rec.Judgement.Outcome = api.Inconclusive
	assert.Equal(t, state.Witnesses{"best", "anchor"}, answersOf(rec, 1).Anchors)
	rec.Judgement.Outcome = api.Rejected
	assert.Zero(t, answersOf(rec, 1).Anchors)
}
