package fair

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestItemsThatArePutAheadOvertakeOnlyTheirOwners(t *testing.T) {
	var q Queue[int64]
	q.Push("north", 2)
	q.Push("north", 9)
	q.Push("east", 100)
	q.PushAhead("north", 3, 3)
	q.PushAhead("north", 1, 1)
	assert.ElementsMatch(t, []int64{1, 2, 100}, slices.Collect(q.Firsts()))
	q.Promote(func(item int64) (int64, bool) { return item, item < 5 })
	var order []int64
	for q.Len() > 0 {
		order = append(order, q.Peek())
		assert.Equal(t, order[len(order)-1], q.Pop())
	}
	assert.Equal(t, []int64{1, 100, 2, 3, 9}, order)
}
