package coordload

import (
	"time"

	"golang.org/x/sys/unix"
)

// step is how often the driver's loops look for work. They never wait on a socket, or the coordinator would pay for waking them.
const step = 100 * time.Microsecond

var origin = time.Now()

func now() time.Duration { return time.Since(origin) }

// pause sleeps for one step, which Go's own timers would make a millisecond.
func pause() { _ = unix.Nanosleep(&unix.Timespec{Nsec: int64(step)}, nil) }

// A wheel holds things until they are due, for up to 1.6 s.
type wheel[T any] struct {
	slots [1 << 14][]T
	next  int64 // the first step that has not been drained
}

func (w *wheel[T]) add(due time.Duration, item T) {
	slot := &w.slots[max(int64(due/step), w.next)%int64(len(w.slots))]
	*slot = append(*slot, item)
}

func (w *wheel[T]) drain(until time.Duration, do func(*T)) {
	last := int64(until / step)
	w.next = max(w.next, last-int64(len(w.slots)))
	for ; w.next <= last; w.next++ {
		slot := &w.slots[w.next%int64(len(w.slots))]
		for i := range *slot {
			do(&(*slot)[i])
		}
		clear(*slot)
		*slot = (*slot)[:0]
	}
}
