// Package meter describes the load on anything that work waits for. It touches no socket or clock.
package meter

import (
	"sync"
	"time"
)

// A Reading is what has happened at a resource since the last reading in which it had served something.
type Reading struct {
	Span            time.Duration
	Arrived, Served int
	// Dropped is the work that was given up, or found to be a repeat.
	Dropped int
	// Wait is the least that any served work had waited. A hiccup delays only some work, but a queue delays all of it.
	Wait time.Duration
	// Busy is the share of its capacity in use, or 0 if it cannot tell.
	Busy float64
	// Open is how much work has arrived and is not done.
	Open int
	// Dummies is how much it has served besides, since the last reading, only to show its capacity.
	Dummies int
	// Backlog is how long the oldest work that has not been sent to it has been held back.
	Backlog time.Duration
	// Silent is how long work has waited with none served.
	Silent time.Duration
}

// A Meter counts the work that passes through a resource. It is safe for concurrent use, but has one reader.
type Meter struct {
	mu             sync.Mutex
	reading        Reading
	open           int
	since, movedAt time.Time
}

// Enter counts work that has arrived.
func (m *Meter) Enter(now time.Time, count int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.since.IsZero() {
		m.since = now
	}
	if m.open == 0 {
		m.movedAt = now
	}
	m.open, m.reading.Arrived = m.open+count, m.reading.Arrived+count
}

// Leave counts work that is done, after so long a wait. With a count of 0 it only ends a silence.
func (m *Meter) Leave(now time.Time, count int, waited time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if count > 0 && (m.reading.Served == 0 || waited < m.reading.Wait) {
		m.reading.Wait = waited
	}
	m.open, m.reading.Served, m.movedAt = m.open-count, m.reading.Served+count, now
}

// Drop counts work that was given up.
func (m *Meter) Drop(count int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.open -= count
	m.reading.Dropped += count
}

// Read returns the reading, and starts the next if any work was served.
func (m *Meter) Read(now time.Time) Reading {
	m.mu.Lock()
	defer m.mu.Unlock()
	r := m.reading
	r.Open = m.open
	if r.Span = now.Sub(m.since); m.open > 0 {
		r.Silent = now.Sub(m.movedAt)
	}
	if r.Served > 0 {
		m.reading, m.since = Reading{}, now
	}
	return r
}
