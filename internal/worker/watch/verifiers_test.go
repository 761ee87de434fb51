package watch

import (
	"slices"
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

func (r *rig) loseAllUDP() {
	r.noUDP = map[string]time.Duration{}
	for _, v := range r.colorado.Verifiers {
		r.noUDP[v.Verifier] = 5 * time.Second
	}
}

func TestALossOfUDPExcusesOnlyWhatItCanHaveCaused(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	all := map[string]attempt{"unheard": firewalled, "proxied": {nat: true, access: 20 * time.Millisecond}, "moved": casper}
	for name, a := range all {
		a.terms = func(terms *challenge.Terms) { terms.IssuedMs = r.NowMs() }
		all[name] = a
	}
	r.enrol("unheard", "proxied", "moved", "stopped")
	r.loseAllUDP()
	r.rounds(5, all, 0)
	assert.Equal(t, []string{"moved", "stopped"}, r.flags())
	assert.Empty(t, r.stated("", fromMs).Outages)

	r.noUDP = nil
	r.rounds(3, all, 0)
	assert.Equal(t, []string{"moved", "proxied", "stopped", "unheard"}, r.flags())
}

func TestASlotIsNotSlowForVerifiersThatLackedUDP(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("db")
	r.setData("db", commitment(1).String())
	r.slots(3, 0)
	r.loseAllUDP()
	lost := r.slot(0)
	lost.lost = slices.Repeat([]api.Discard{api.DiscardMissing}, len(r.colorado.Verifiers))
	for range 20 {
		r.serve(interval / 2)
		r.check("db", lost)
	}
	rows := r.stated("", fromMs).Servers
	assert.Zero(t, rows[len(rows)-1].Sampling.Slow)
	assert.Empty(t, r.flags())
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

func TestARenewalDuringACheckCostsNoSlotUnlessItIsAHabit(t *testing.T) {
	r := newRig(t)
	fromMs := r.NowMs()
	r.enrol("db")
	r.setData("db", commitment(1).String())
	r.slots(3, 0)
	for want := range 3 {
		r.serve(interval / 2)
		r.setData("db", commitment(2).String())
		r.check("db", r.slot(0))
		r.setData("db", commitment(1).String())
		r.slots(2, 0)
		missed := 0
		for _, row := range r.stated("", fromMs).Servers {
			if row.Sampling != nil {
				missed += row.Sampling.Missed
			}
		}
		assert.Equal(t, want, missed)
	}
}
