package queue

import "time"

const (
	// largestBatch is enough for nearly all that checking signatures together can gain.
	largestBatch = 128
	// While a line's items are so dear that such a batch would take over longestBatch, it is cut, down to smallestBatch.
	longestBatch, smallestBatch = 16 * time.Millisecond, 8
)

// A Line holds one kind of work. The callers within it alternate, so a flood from one cannot hold up the others. Each
// caller's work is taken in the order of its arrival.
type Line[T any] struct {
	queue   *Queue
	cost    int
	work    func([]T)
	count   int           // of the items that wait
	coming  int           // turns that have begun, and have yet to reach it
	order   []*waiting[T] // the next to be served is first
	callers map[any]*waiting[T]
	// Lately so many items have taken so many seconds.
	served, spent float64

	// Prompt is for work that already comes in batches, and gains nothing by waiting. It takes an idle core at once.
	Prompt bool
	// Unhurried is for work that nothing waits for yet. A busy queue keeps a small batch of it for the next turn.
	Unhurried bool
	// Batch is the most items that one core takes at a time. Lower it for items so costly that a backlog should spread sooner.
	Batch int
}

// waiting is one caller's items in a line.
type waiting[T any] struct {
	caller  any
	items   []T
	arrived []time.Time
}

// line is a Line of any kind. Its methods need the queue's lock.
type line interface {
	expectTurn()
	take() (work func(), items, units int)
	timed(items int, took time.Duration)
	longestWait(now time.Time) time.Duration
}

// NewLine adds a line, which a turn reaches after the earlier ones. Its items cost so many units each, of about one ask or
// 30 µs. Its work must not block. Add all lines before any work.
func NewLine[T any](q *Queue, cost int, work func([]T)) *Line[T] {
	l := &Line[T]{queue: q, cost: cost, work: work, Batch: largestBatch, callers: map[any]*waiting[T]{}}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.lines = append(q.lines, l)
	return l
}

// Add queues some items that belong to no one caller.
func (l *Line[T]) Add(items ...T) { l.AddFor(nil, items...) }

// AddFor queues at least one item of a caller, which is any comparable value. It never blocks.
func (l *Line[T]) AddFor(caller any, items ...T) {
	q, now := l.queue, time.Now()
	q.load.Enter(now, len(items)*l.cost)
	q.mu.Lock()
	defer q.mu.Unlock()
	w := l.callers[caller]
	if w == nil {
		w = &waiting[T]{caller: caller}
		l.callers[caller], l.order = w, append(l.order, w)
	}
	w.items = append(w.items, items...)
	for range items {
		w.arrived = append(w.arrived, now)
	}
	l.count += len(items)
	switch {
	case l.Prompt && l.count == len(items) && q.idle > 0:
		q.beginOver(l)
	case l.coming > 0:
	case q.busy(now):
		q.tickLater(now)
	default:
		q.begin()
	}
	q.count(now, len(items))
}

func (l *Line[T]) expectTurn() { l.coming++ }

func (l *Line[T]) take() (work func(), items, units int) {
	l.coming--
	most := l.batchSize()
	count := min(l.count, most)
	if count == 0 {
		return nil, 0, 0
	}
	if now := time.Now(); l.Unhurried && count < most/2 && l.queue.busy(now) && l.longestWait(now) < period/2 {
		l.queue.tickLater(now)
		return nil, 0, 0
	}
	batch := make([]T, 0, count)
	for l.count -= count; len(batch) < count; l.order = l.order[1:] {
		w := l.order[0]
		n := min(len(w.items), count-len(batch))
		batch = append(batch, w.items[:n]...)
		clear(w.items[:n]) // Its array outlives them.
		if w.items, w.arrived = w.items[n:], w.arrived[n:]; len(w.items) > 0 {
			l.order = append(l.order, w)
		} else {
			delete(l.callers, w.caller)
		}
	}
	if l.count > l.coming*most { // A backlog never waits for the period.
		l.queue.begin()
	}
	return func() { l.work(batch) }, count, count * l.cost
}

func (l *Line[T]) timed(items int, took time.Duration) {
	const kept = 0.75
	l.served, l.spent = kept*l.served+float64(items), kept*l.spent+took.Seconds()
}

func (l *Line[T]) batchSize() int {
	if l.spent == 0 {
		return l.Batch
	}
	fit := l.served * longestBatch.Seconds() / l.spent
	return int(min(max(fit, smallestBatch), float64(l.Batch)))
}

func (l *Line[T]) longestWait(now time.Time) (longest time.Duration) {
	for _, w := range l.order {
		longest = max(longest, now.Sub(w.arrived[0]))
	}
	return longest
}
