package verifier

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/protocol/wire"
)

func TestAFifoKeepsItsItemsAcrossTheWrapAndGivesMemoryBack(t *testing.T) {
	const start, held = math.MaxUint32 - 4*chunkSize + 1, 3 * chunkSize / 2
	f := fifo[uint32]{first: start, next: start}
	for range 10 * chunkSize {
		if f.push(f.next); f.len() > held {
			f.pop()
		}
		require.Equal(t, []uint32{f.first, f.next - 1}, []uint32{*f.at(f.first), *f.at(f.next - 1)})
		require.LessOrEqual(t, len(f.chunks), 3)
	}
}

// A pass that lives long keeps those behind it in memory. One of them is a time slot's, which a later pass then names too.
func TestForgettingASlotsFirstPassLeavesItsSecondSpent(t *testing.T) {
	s := newSpent()
	end := func(id byte, status wire.Status, rtt, until time.Duration) {
		s.add(&exchange{pass: wire.Pass{Challenge: wire.ChallengeID{id}}, outcome: outcome{status: status, rtt: rtt}}, until)
	}
	end(1, wire.Unchecked, ms, 30*ms)
	end(2, wire.Measured, 2*ms, 10*ms)
	s.forget(20*ms, forgetBatch)
	require.Nil(t, s.find(wire.ChallengeID{2}, 20*ms))

	end(2, wire.Measured, 3*ms, 50*ms)
	s.forget(40*ms, forgetBatch)
	second := s.find(wire.ChallengeID{2}, 40*ms)
	require.NotNil(t, second)
	o, _ := s.outcomeOf(second)
	assert.Equal(t, 3*ms, o.rtt)
	assert.Equal(t, 1, s.len())
}
