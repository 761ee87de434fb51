package console

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"regioncheck/api"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/coordinator/tally"
)

func shared(series) bool { return false }

func TestHistoryIsKeptByTenantAndForgotten(t *testing.T) {
	var h history
	ours, theirs := tally.Key{Tenant: "a", Outcome: "CONFIRMED"}, tally.Key{Tenant: "b", Outcome: "INCONCLUSIVE", Reason: "too_slow"}
	const quick, slow = 2, 64
	h.note(slotMs, map[tally.Key]uint64{ours: 10}, map[float64]uint64{quick: 10}, shared)
	h.note(2*slotMs, map[tally.Key]uint64{ours: 5, theirs: 85}, map[float64]uint64{quick: 98, slow: 2}, shared)

	own := sum(h.of(question{Tenant: "a"}).Rises, 2*slotMs)
	assert.Equal(t, map[string]uint64{"CONFIRMED": 15}, own.Total.Outcomes)
	assert.Equal(t, map[string]uint64{"CONFIRMED": 5}, own.Slots[keptSlots-1].Outcomes)
	assert.Empty(t, own.Reasons)
	assert.Zero(t, own.Total.P99Ms)

	all := sum(h.of(question{Waits: true}).Rises, 2*slotMs)
	assert.Equal(t, map[string]uint64{"CONFIRMED": 15, "INCONCLUSIVE": 85}, all.Total.Outcomes)
	assert.Equal(t, []rise{{series{Outcome: "INCONCLUSIVE", Reason: "too_slow"}, 2 * slotMs, 85, false}}, all.Reasons)
	assert.Equal(t, []float64{2, 64, 2}, []float64{all.Total.P50Ms, all.Total.P99Ms, all.Slots[keptSlots-2].P99Ms})

	h.note((keptSlots+3)*slotMs, nil, h.waits, shared)
	assert.Empty(t, slices.Collect(h.rises))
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
