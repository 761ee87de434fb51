package fair

import (
	"iter"
	"slices"
)

// A Queue holds items whose owners take turns, one item at a time. Each owner's items keep their order.
// The zero value is ready. It is not safe for concurrent use.
type Queue[T any] struct {
	lines map[string]*ownersLine[T]
	turns []*ownersLine[T] // the next is first, and none is empty
	count int
}

type ownersLine[T any] struct {
	owner string
	items []T
}

// Len counts the items.
func (q *Queue[T]) Len() int { return q.count }

// Push adds an item after its owner's others.
func (q *Queue[T]) Push(owner string, item T) {
	l := q.lineOf(owner)
	l.items = append(l.items, item)
	q.count++
}

// Return puts at least one item back, before their owner's others.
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
func (q *Queue[T]) Peek() T { return q.turns[0].items[0] }

// Firsts yields each owner's next item.
func (q *Queue[T]) Firsts() iter.Seq[T] {
	return func(yield func(T) bool) {
		for _, l := range q.turns {
			if !yield(l.items[0]) {
				return
			}
		}
	}
}

// Pop takes the next item. There must be one.
func (q *Queue[T]) Pop() T {
	l := q.turns[0]
	item := l.items[0]
	clear(l.items[:1]) // Its array outlives it.
	l.items = l.items[1:]
	q.count--
	switch {
	case len(l.items) == 0:
		delete(q.lines, l.owner)
		q.turns = q.turns[1:]
	case len(q.turns) > 1:
		q.turns = append(q.turns[1:], l)
	}
	return item
}
