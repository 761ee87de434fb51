package client

// This file decides which streams a client has, and which one carries a call.

import (
	"context"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"regioncheck/internal/protocol/calls"
)

const (
	// Streams are replaced at an age between these, so that they follow a name that has moved, and a load balancer deals them anew.
	leastAge, mostAge = 20 * time.Second, 30 * time.Second
	// One URL for many coordinators gets a stream for each, up to mostLanes, and up to one for every callsPerLane in the last ones' life.
	mostLanes, callsPerLane = 16, 10
	// refillEvery is how often streams that were lost are made up for, while others are left.
	refillEvery = time.Second
)

// streams holds the streams to each URL that is in use.
type streams struct {
	transport *transport
	header    http.Header
	oneURL    bool // With more, the pool moves calls off an overloaded coordinator.

	mu    sync.Mutex // It guards each stream too.
	byURL map[string]*lanes
	width int // how many coordinators are behind the one URL, if that is known
}

// lanes are the streams that take new calls for one URL.
type lanes struct {
	streams           []*stream // the oldest first
	want              int
	calls             int // since they were renewed
	renewAt, refillAt time.Time
	plainUntil        time.Time
}

func (all *streams) setWidth(coordinators int) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if width := min(coordinators, mostLanes); width != all.width {
		all.width = width
		for _, l := range all.byURL {
			l.renewAt = time.Time{}
		}
	}
}

// choose returns the stream for a call, or nil if it must be a request. It needs mu.
func (all *streams) choose(base string) *stream {
	l, now := all.byURL[base], time.Now()
	if l == nil {
		l = new(lanes)
		all.byURL[base] = l
	}
	if now.Before(l.plainUntil) {
		return nil
	}
	l.calls++
	more := 0
	if !now.Before(l.renewAt) {
		// They are opened together, so that a load balancer that takes coordinators in turn gives one to each.
		l.want = max(1, min(all.width, l.calls/callsPerLane))
		l.calls, l.renewAt, more = 0, now.Add(leastAge+rand.N(mostAge-leastAge)), l.want
	} else if !now.Before(l.refillAt) {
		more = l.want - len(l.streams)
	}
	if len(l.streams) == 0 {
		all.start(base, l)
		more--
	}
	for range more {
		s := all.start(base, l)
		s.trial = s.add(calls.Ping, []byte("{}"))
		l.refillAt = now.Add(refillEvery)
	}
	return l.next()
}

// hasProven is for a URL that has had a call.
func (all *streams) hasProven(base string) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return slices.ContainsFunc(all.byURL[base].streams, func(s *stream) bool { return s.proven })
}

// start needs mu.
func (all *streams) start(base string, l *lanes) *stream {
	s := &stream{streams: all, lanes: l, base: base, wake: make(chan struct{}, 1), open: map[uint64]*call{}}
	s.ctx, s.end = context.WithCancelCause(context.Background())
	l.streams = append(l.streams, s)
	go s.run()
	return s
}

// next picks a stream that is not on trial, quiet or falling behind. In turn, they could split asks from submissions.
func (l *lanes) next() *stream {
	well := func(s *stream) bool { return s.proven && !s.quiet }
	fewest := math.MaxInt32
	for _, s := range l.streams {
		if well(s) {
			fewest = min(fewest, len(s.open))
		}
	}
	picked, seen := l.streams[0], 0
	for _, s := range l.streams {
		if well(s) && len(s.open) <= 2*fewest+spareCalls {
			if seen++; rand.N(seen) == 0 {
				picked = s
			}
		}
	}
	return picked
}

// prove lets a stream take calls, in place of the oldest if there are enough. An old one is thus kept until a new one works.
func (l *lanes) prove(s *stream) {
	s.proven = true
	proven := slices.DeleteFunc(slices.Clone(l.streams), func(s *stream) bool { return !s.proven })
	for _, old := range proven[:max(0, len(proven)-l.want)] {
		old.retire()
	}
}

// endQuiet is for when a stream has died of silence. Its calls are repeated only once, and so must not go to another that is about to.
func (l *lanes) endQuiet(cause error) {
	for _, s := range slices.Clone(l.streams) {
		if s.quiet {
			s.end(cause)
			s.retire()
		}
	}
}

// close has each stream end once its open calls are answered.
func (all *streams) close() {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, l := range all.byURL {
		for len(l.streams) > 0 {
			l.streams[0].retire()
		}
	}
}
