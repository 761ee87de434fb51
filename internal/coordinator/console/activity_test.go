package console

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"regioncheck/api"
	"regioncheck/internal/cluster/enrol"
)

func shared(series) bool { return false }

func TestHistoryIsKeptByTenantAndForgotten(t *testing.T) {
	var h history
	ours, theirs := series{Tenant: "a", Outcome: "CONFIRMED"}, series{Tenant: "b", Outcome: "INCONCLUSIVE", Reason: "too_slow"}
	quick, slow := series{WaitMs: 2}, series{WaitMs: 64}
	h.note(slotMs, map[series]uint64{ours: 10, quick: 10}, shared)
	h.note(2*slotMs, map[series]uint64{ours: 15, theirs: 85, quick: 98, slow: 2}, shared)

	own := sum(h.of(question{Tenant: "a"}).Rises, 2*slotMs)
	assert.Equal(t, map[string]uint64{"CONFIRMED": 15}, own.Total.Outcomes)
	assert.Equal(t, map[string]uint64{"CONFIRMED": 5}, own.Slots[keptSlots-1].Outcomes)
	assert.Empty(t, own.Reasons)
	assert.Zero(t, own.Total.P99Ms)

	all := sum(h.of(question{Waits: true}).Rises, 2*slotMs)
	assert.Equal(t, map[string]uint64{"CONFIRMED": 15, "INCONCLUSIVE": 85}, all.Total.Outcomes)
	assert.Equal(t, []rise{{series{Outcome: "INCONCLUSIVE", Reason: "too_slow"}, 2 * slotMs, 85, false}}, all.Reasons)
	assert.Equal(t, []float64{2, 64, 2}, []float64{all.Total.P50Ms, all.Total.P99Ms, all.Slots[keptSlots-2].P99Ms})

	h.note((keptSlots+3)*slotMs, h.totals, shared)
	assert.Empty(t, h.rises)
}

func TestARemovedCoordinatorIsNamedForAsLongAsItsChecksWouldCount(t *testing.T) {
	h := history{listed: map[string]int64{}}
	both := []*enrol.Node{{Spec: api.NodeSpec{Name: "c1"}}, {Spec: api.NodeSpec{Name: "c2"}}}
	h.noteListed(slotMs, both)
	assert.Empty(t, h.removed(both))
	h.noteListed((keptSlots+1)*slotMs, both[:1])
	assert.Equal(t, []string{"c2"}, h.removed(both[:1]))
	h.noteListed((keptSlots+2)*slotMs, both[:1])
	assert.Empty(t, h.removed(both[:1]))
}
