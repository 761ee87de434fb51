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
	q.Sift(func(item int64) (Place, int64) {
		if item < 5 {
			return Ahead, item
		}
		return InOrder, 0
	})
	var order []int64
	for q.Len() > 0 {
		order = append(order, q.Peek())
		assert.Equal(t, order[len(order)-1], q.Pop())
	}
	assert.Equal(t, []int64{1, 100, 2, 3, 9}, order)
}

func TestSiftingPutsItemsBehindOrOut(t *testing.T) {
	var q Queue[int]
	places := []Place{Behind, Out, InOrder, Behind, InOrder, Out}
	for item := range 5 {
		q.Push("north", item)
	}
	q.Push("east", 5)
	assert.Equal(t, []int{1, 5}, q.Sift(func(item int) (Place, int64) { return places[item], 0 }))
	assert.ElementsMatch(t, []int{0, 2}, slices.Collect(q.Firsts()))
	q.Push("north", 6)
	var order []int
	for q.Len() > 0 {
		order = append(order, q.Pop())
	}
	assert.Equal(t, []int{2, 4, 6, 0, 3}, order)
}
