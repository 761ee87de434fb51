package watch

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/protocol/challenge"
)

// playSlots enrols a commitment for the server "a", and gives it so many slots.
func (r *rig) playSlots(data byte, count int, slow uint8) {
	r.setData("a", commitment(data).String())
	for range count {
		r.serve(interval / 2)
		a := r.slot(slow)
		slot := a.terms
		a.terms = func(terms *challenge.Terms) { slot(terms); terms.Data = commitment(data) }
		r.check("a", a)
	}
}

func TestCleanSlotsOfOtherDataDoNotLowerACommitmentsScore(t *testing.T) {
	for name, meanwhile := range map[string]func(*rig){
		"one other": func(r *rig) { r.playSlots(2, flagPoints, 0) },
		"many others in turn": func(r *rig) {
			for other := range byte(2 * mostFormer) {
				r.playSlots(2+other, 2, 0)
			}
		},
		"a removal": func(r *rig) {
			was := r.edited().Server
			was.Data = commitment(2).String()
			r.remove("a")
			_, err := r.tenant.Enrol(t.Context(), []api.Server{was})
			require.NoError(t, err)
			r.playSlots(2, flagPoints, 0)
		},
	} {
		r := newRig(t)
		r.enrol("a")
		r.playSlots(1, 12, 4)
		meanwhile(r)
		r.playSlots(1, 6, 4)
		assert.Equal(t, "unconfirmed slow_answers", r.state("a"), name)
	}
}

func TestAScoreThatThereIsNoRoomForIsNotLowered(t *testing.T) {
	r := newRig(t)
	r.enrol("a")
	for other := range byte(mostFormer) { // Long slots make these scores slow to clear.
		r.playSlots(2+other, 1, 4)
		r.change("a", api.ServerChange{IntervalSeconds: 3600})
		r.setData("a", commitment(100).String())
		r.change("a", api.ServerChange{IntervalSeconds: 60})
		r.playSlots(100, 12, 0)
	}
	require.Empty(t, r.flags())
	r.playSlots(1, 12, 4)
	r.playSlots(100, 30, 0)
	r.playSlots(1, 6, 4)
	assert.Equal(t, "unconfirmed slow_answers", r.state("a"))
}

func TestSlotsThatAreMissedBeforeASwapStayWithTheirCommitment(t *testing.T) {
	r := newRig(t)
	r.enrol("a")
	for range 9 { // Each round misses three slots or four, by where the boundaries fall.
		r.playSlots(1, 1, 0)
		r.serve(2 * interval)
		r.playSlots(2, 20, 0)
	}
	r.playSlots(1, 1, 0)
	assert.Equal(t, "unconfirmed slow_answers", r.state("a"))
}

func TestRenewalsDoNotProlongAFlag(t *testing.T) {
	r := newRig(t)
	r.enrol("a")
	r.playSlots(1, 18, 4)
	for next := range byte(3 * mostFormer) {
		r.playSlots(2+next, 3, 0)
		assert.Equal(t, next < 17, len(r.flags()) == 1, next)
	}
}
