package fair

import (
	"cmp"
	"iter"
	"slices"
	"sort"
)

// A Queue holds items whose owners take turns, one item at a time. Each owner's items keep their order,
// but for those that are put ahead or behind.
// The zero value is ready. It is not safe for concurrent use.
type Queue[T any] struct {
	lines map[string]*ownersLine[T]
	turns []*ownersLine[T] // the next is first, and none is empty
	count int
}

type ownersLine[T any] struct {
	owner string
	ahead []dueItem[T] // by due
	items []T
	// behind go only when the owner has no others.
	behind []T
}

type dueItem[T any] struct {
	item T
	due  int64
}

func (l *ownersLine[T]) empty() bool { return len(l.ahead)+len(l.items)+len(l.behind) == 0 }

// rest returns those that go next, once none is ahead.
func (l *ownersLine[T]) rest() *[]T {
	if len(l.items) > 0 {
		return &l.items
	}
	return &l.behind
}

// shift takes the first item.
func shift[T any](items *[]T) T {
	item := (*items)[0]
	clear((*items)[:1]) // Its array outlives it.
	*items = (*items)[1:]
	return item
}

// Len counts the items.
func (q *Queue[T]) Len() int { return q.count }

// Push adds an item after its owner's others.
func (q *Queue[T]) Push(owner string, item T) {
	l := q.lineOf(owner)
	l.items = append(l.items, item)
	q.count++
}

// PushAhead adds an item before its owner's others, but for those that were put ahead and are due no later.
func (q *Queue[T]) PushAhead(owner string, item T, due int64) {
	l := q.lineOf(owner)
	l.ahead = slices.Insert(l.ahead, sort.Search(len(l.ahead), func(i int) bool { return l.ahead[i].due > due }), dueItem[T]{item, due})
	q.count++
}

// Return puts at least one item back, before those that their owner has pushed.
func (q *Queue[T]) Return(owner string, items ...T) {
	l := q.lineOf(owner)
	l.items = slices.Insert(l.items, 0, items...)
	q.count += len(items)
}

func (q *Queue[T]) lineOf(owner string) *ownersLine[T] {
	if q.lines == nil {
		q.lines = map[string]*ownersLine[T]{}
	}
	l := q.lines[owner]
	if l == nil {
		l = &ownersLine[T]{owner: owner}
		q.lines[owner] = l
		q.turns = append(q.turns, l)
	}
	return l
}

// Peek returns what Pop would.
func (q *Queue[T]) Peek() T {
	if l := q.turns[0]; len(l.ahead) > 0 {
		return l.ahead[0].item
	}
	return (*q.turns[0].rest())[0]
}

// Firsts yields each owner's next item, and the first of each kind that this has overtaken.
func (q *Queue[T]) Firsts() iter.Seq[T] {
	return func(yield func(T) bool) {
		for _, l := range q.turns {
			if len(l.ahead) > 0 && !yield(l.ahead[0].item) || len(l.items) > 0 && !yield(l.items[0]) || len(l.behind) > 0 && !yield(l.behind[0]) {
				return
			}
		}
	}
}

// A Place is where in its owner's line Sift puts an item.
type Place int

// The places.
const (
	Ahead Place = iota
	InOrder
	Behind
	Out
)

// Sift gives every item a place, and those ahead a due. It returns those that are out. Items that meet in a place keep their
// order, and those that were behind go first there.
func (q *Queue[T]) Sift(place func(T) (at Place, due int64)) (out []T) {
	q.turns = slices.DeleteFunc(q.turns, func(l *ownersLine[T]) bool {
		sifted := ownersLine[T]{owner: l.owner}
		put := func(item T) {
			switch at, due := place(item); at {
			case Ahead:
				sifted.ahead = append(sifted.ahead, dueItem[T]{item, due})
			case InOrder:
				sifted.items = append(sifted.items, item)
			case Behind:
				sifted.behind = append(sifted.behind, item)
			case Out:
				out = append(out, item)
			}
		}
		for _, item := range l.behind {
			put(item)
		}
		for _, d := range l.ahead {
			put(d.item)
		}
		for _, item := range l.items {
			put(item)
		}
		slices.SortStableFunc(sifted.ahead, func(a, b dueItem[T]) int { return cmp.Compare(a.due, b.due) })
		if *l = sifted; l.empty() {
			delete(q.lines, l.owner)
		}
		return l.empty()
	})
	q.count -= len(out)
	return out
}

// Pop takes the next item. There must be one.
func (q *Queue[T]) Pop() (item T) {
	l := q.turns[0]
	if len(l.ahead) > 0 {
		item = shift(&l.ahead).item
	} else {
		item = shift(l.rest())
	}
	q.count--
	switch {
	case l.empty():
		delete(q.lines, l.owner)
		q.turns = q.turns[1:]
	case len(q.turns) > 1:
		q.turns = append(q.turns[1:], l)
	}
	return item
}
