package stamp_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/verifier/stamp"
)

// A pausingMachine has a counter of 2 cycles a nanosecond.
type pausingMachine struct {
	stamp.Pauses
	raw    time.Duration
	cycles uint64
}

// pass lets the raw clock and the counter each count so much, and returns the pause that this shows.
func (m *pausingMachine) pass(raw, counted time.Duration) time.Duration {
	read := func() time.Duration {
		return m.Count(stamp.Reading{Before: m.raw, After: m.raw, Cycles: m.cycles}).Paused
	}
	before := read()
	m.raw += raw
	m.cycles += uint64(2 * counted)
	return read() - before
}

func TestOnlyTheCountersLeadIsAPause(t *testing.T) {
	const ms = time.Millisecond
	m := &pausingMachine{cycles: 1 << 50}
	for range 8 {
		require.Zero(t, m.pass(time.Second, time.Second))
	}
	require.Zero(t, m.pass(ms, ms+10*time.Microsecond), "another core's counter")
	require.Zero(t, m.pass(12*ms, 10*ms), "the clock catches up")
	for range 3 {
		require.Equal(t, time.Hour, m.pass(time.Second, time.Hour+time.Second), "pauses do not spoil the rate")
	}
	m.cycles = 5
	require.Zero(t, m.pass(ms, ms), "the counter has begun again")
	require.Equal(t, 15*ms, m.pass(ms, 16*ms))

	for range 4 {
		m.pass(time.Second, 2*time.Second)
	}
	require.Zero(t, m.pass(ms, 2*ms), "it has learnt another machine's rate")
}
