package console

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestHistoryIsKeptByTenantAndForgotten(t *testing.T) {
	var h history
	ours, theirs := series{Tenant: "a", Outcome: "CONFIRMED"}, series{Tenant: "b", Outcome: "INCONCLUSIVE", Reason: "too_slow"}
	quick, slow := series{WaitMs: 2}, series{WaitMs: 64}
	h.note(slotMs, map[series]uint64{ours: 10, quick: 10})
	h.note(2*slotMs, map[series]uint64{ours: 15, theirs: 85, quick: 98, slow: 2})

	own := sum(h.of(question{Tenant: "a"}), 2*slotMs)
	assert.Equal(t, map[string]uint64{"CONFIRMED": 15}, own.Total.Outcomes)
	assert.Equal(t, map[string]uint64{"CONFIRMED": 5}, own.Slots[keptSlots-1].Outcomes)
	assert.Empty(t, own.Reasons)
	assert.Zero(t, own.Total.P99Ms)

	all := sum(h.of(question{Waits: true}), 2*slotMs)
	assert.Equal(t, map[string]uint64{"CONFIRMED": 15, "INCONCLUSIVE": 85}, all.Total.Outcomes)
	assert.Equal(t, []rise{{series{Outcome: "INCONCLUSIVE", Reason: "too_slow"}, 2 * slotMs, 85}}, all.Reasons)
	assert.Equal(t, []float64{2, 64, 2}, []float64{all.Total.P50Ms, all.Total.P99Ms, all.Slots[keptSlots-2].P99Ms})

	h.note((keptSlots+3)*slotMs, h.totals)
	assert.Empty(t, h.rises)
}
