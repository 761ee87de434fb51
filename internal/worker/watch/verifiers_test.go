package watch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/geo"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/internal/protocol/wire"
)

// fromAfar is an attempt while the verifiers within some distance of Denver are down.
func (r *rig) fromAfar(km float64, a attempt) attempt {
	a.lost = make([]api.Discard, len(r.colorado.Verifiers))
	for i, v := range r.colorado.Verifiers {
		if geo.DistanceKm(geo.Point(v.Position), recordtest.Denver) < km {
			a.lost[i] = api.DiscardDown
		}
	}
	return a
}

func TestVerifiersThatStandInNeitherRaiseNorClearAFlag(t *testing.T) {
	r := newRig(t)
	r.enrol("honest", "moved")
	r.rounds(1, map[string]attempt{"honest": honest, "moved": honest}, 0)
	r.rounds(4, map[string]attempt{"honest": honest, "moved": hiding}, 0)
	require.Equal(t, "unconfirmed slower_than_usual", r.state("moved"))
	r.rounds(4, map[string]attempt{"honest": r.fromAfar(400, attempt{stretch: 1.8}), "moved": r.fromAfar(400, hiding)}, 0)
	assert.Equal(t, []string{"moved"}, r.flags())
}

func TestWitnessesThatANewRegionLeavesNoRoomDoNotScoreAServer(t *testing.T) {
	for name, c := range map[string]struct {
		region  string
		limit   time.Duration
		flagged bool
	}{
		"outside it":         {"twin", 0, false},
		"just inside it":     {"twin", time.Millisecond / 2, false},
		"in the same region": {"US-CO", time.Millisecond / 2, true},
	} {
		r := newRig(t)
		r.enrol("db")
		r.setData("db", commitment(1).String())
		r.slots(3, 0)
		require.Equal(t, "confirmed", r.state("db"))
		r.change("db", api.ServerChange{Region: c.region})
		for range 20 {
			r.serve(interval / 2)
			r.check("db", attempt{
				access: 3 * time.Millisecond, // It is too near the border to be confirmed.
				terms: func(terms *challenge.Terms) {
					r.slot(0).terms(terms)
					terms.Region = c.region
				},
				lie: func(_ int, report *wire.Report) { report.Limit, report.Slow = c.limit, uint8(min(c.limit, 31)) },
			})
		}
		assert.Equal(t, c.flagged, r.state("db") == "unconfirmed slow_answers", name)
	}
}

func TestRefusalsOfOneServerHideNeitherItsSlownessNorAnothersSilence(t *testing.T) {
	r := newRig(t)
	r.enrol("db", "stopped")
	r.check("stopped", honest)
	r.refusal = api.RetryLater(api.CodeOverloaded, time.Second, "full")
	for range 8 {
		r.serve(interval / 2)
		_, err := r.askSlot()
		require.Error(t, err)
		r.check("db", distant)
	}
	assert.Equal(t, "unconfirmed too_far", r.state("db"))
	assert.Equal(t, "silent stopped", r.state("stopped"))
}

func TestAServerWithDataHasAnIntervalBeyondItsNextChallenge(t *testing.T) {
	r := newRig(t)
	r.enrol("db")
	r.setData("db", commitment(1).String())
	r.change("db", api.ServerChange{IntervalSeconds: 5})
	serve := func(seconds int) {
		for range seconds {
			r.fail(time.Second)
			require.NoError(t, r.uptimeRecorder.tick(t.Context()))
		}
	}
	serve(60)
	r.check("db", r.slot(0))
	serve(15)
	assert.Empty(t, r.flags())
	serve(1)
	assert.Equal(t, "silent stopped", r.state("db"))
}
