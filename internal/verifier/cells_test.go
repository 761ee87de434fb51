package verifier

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/verifier/stamp"
)

func (r *rig) anotherCell() *account {
	return r.engine.join(name, sig.NewSigner(testKey(byte(10+len(r.engine.accounts)))))
}

func TestEachCellHasItsOwnRunAndKeys(t *testing.T) {
	r := newRig(t)
	other := r.anotherCell()
	assert.NotEqual(t, r.status().PassKey, r.engine.status(other).PassKey)
	for _, a := range []*account{r.account, other} {
		report := r.clientOf(a, 5*ms).measure() // which checks the signature with that cell's key
		requireMeasured(t, 5*ms, report)
		assert.Equal(t, a.run, report.Run)
	}

	forger := r.clientOf(other, ms)
	forger.pass.Run = r.account.run
	assert.Equal(t, wire.BadPass, forger.greet().Refusal)
}

func TestACellCannotSpendOrReadAnothersChallenge(t *testing.T) {
	for _, finishes := range []bool{true, false} {
		r := newRig(t)
		honest, thief := r.clientOf(r.anotherCell(), 5*ms), r.client(ms)
		thief.pass.Challenge = honest.pass.Challenge
		if !finishes {
			thief.ignoreProbes()
		}
		thief.greet()
		requireMeasured(t, 5*ms, honest.measure())

		honest, thief = r.clientOf(honest.account, 5*ms), r.client(ms)
		thief.pass.Challenge = honest.pass.Challenge
		honest.measure()
		call := wire.RollPacket{Kind: wire.KindRollCall, Challenge: honest.pass.Challenge}
		own, _ := r.rollCall(honest.account.rollKey, call)
		foreign, _ := r.rollCall(thief.account.rollKey, call)
		assert.NotZero(t, own.Began)
		assert.Zero(t, foreign.Began)
		assert.Equal(t, thief.addr.Addr(), thief.measure().Addr)
	}
}

func TestACellLeavesAlone(t *testing.T) {
	r := newRig(t)
	leaving := r.anotherCell()
	r.engine.stop(leaving)
	assert.False(t, r.status().Stopping)
	begun := r.client(10 * ms)
	begun.send(begun.hello(), 0)
	r.run(ms)
	r.engine.leave(leaving)
	assert.Equal(t, wire.BadPass, r.clientOf(leaving, ms).greet().Refusal)
	requireMeasured(t, 10*ms, begun.report())
}

func TestEveryCellIsToldOfAStall(t *testing.T) {
	r := newRig(t)
	other := r.anotherCell()
	r.clientOf(other, ms).measure()
	r.Pass(time.Second)
	r.run(ms)
	for _, a := range []*account{r.account, other} {
		assert.Len(t, a.stalled, 1)
		assert.NotZero(t, r.engine.status(a).StalledUntil)
	}
}

func TestACellThatFillsTheMemoryLeavesOthersTheirPart(t *testing.T) {
	r := newRig(t)
	c, sent := r.client(0), r.Sent
	r.Sent = func(stamp.Datagram) {}
	for i := range maxOpen + 1 {
		c.pass.Challenge[0], c.pass.Challenge[1], c.pass.Challenge[2] = byte(i), byte(i>>8), byte(i>>16)
		if c.send(c.hello(), 0); i%100 == 0 {
			r.run(ms)
		}
	}
	r.run(10 * ms)
	r.Sent = sent
	other := r.anotherCell() // only now, or the first would have been paced
	assert.EqualValues(t, 1, r.status().Refused)
	requireMeasured(t, ms, r.clientOf(other, ms).measure())
	assert.Zero(t, r.engine.status(other).Refused)
}

// sharing is what became of one cell's hellos: refused from the start, and served in the last second.
type sharing struct {
	refused, served int
	busy            float64
}

// offerToCells sends each cell Poisson hellos for three seconds. Their rates are in verifiers' capacities, and at
// most a tenth for the first second.
func offerToCells(t *testing.T, priority bool, rates ...float64) []sharing {
	t.Helper()
	r, random := newCostlyRig(t), rand.New(rand.NewPCG(1, 1))
	for range len(rates) - 1 {
		r.anotherCell()
	}
	const instant = 20 * time.Microsecond
	clients, early := make([][]*client, len(rates)), make([]int, len(rates))
	for at := time.Duration(0); at < 3*time.Second; at += instant {
		r.run(at - 500*ms - r.Now) // so far ahead that a long turn delays no hello
		for cell, rate := range rates {
			if at < time.Second {
				rate = min(rate, 0.1)
			}
			if at <= 2*time.Second {
				early[cell] = len(clients[cell])
			}
			if random.Float64() < rate*capacity*instant.Seconds() {
				c := r.clientOf(r.engine.accounts[cell], 0)
				c.skipSigning(10 * ms)
				c.pass.Priority = priority && cell == 0
				c.send(c.hello(), at-r.Now)
				clients[cell] = append(clients[cell], c)
			}
		}
	}
	cells := make([]sharing, len(rates))
	for cell, a := range r.engine.accounts {
		cells[cell].busy = r.engine.status(a).Busy
	}
	r.run(time.Second)
	for cell := range cells {
		for i, c := range clients[cell] {
			if c.last().Kind != wire.KindReport {
				cells[cell].refused++
			} else if i >= early[cell] {
				cells[cell].served++
			}
		}
	}
	assert.Zero(t, r.status().StalledUntil)
	t.Logf("%+v", cells)
	return cells
}

func TestOneCellsFloodCostsTheOthersNothing(t *testing.T) {
	t.Parallel()
	for _, priority := range []bool{false, true} {
		cells := offerToCells(t, priority, 3, 0.2, 0.02)
		assert.Greater(t, cells[0].served, capacity/2, "it has what the others leave")
		assert.Greater(t, cells[0].busy, saturated)
		for _, modest := range cells[1:] {
			assert.Zero(t, modest.refused)
			assert.Less(t, modest.busy, 0.7)
		}
	}
}

func TestCellsThatAllWantMoreGetEqualParts(t *testing.T) {
	t.Parallel()
	for _, priority := range []bool{false, true} {
		cells := offerToCells(t, priority, 3, 0.7, 0)
		assert.InEpsilon(t, cells[0].served, cells[1].served, 0.15)
		assert.Greater(t, cells[0].served+cells[1].served, capacity*7/10)
	}
}

func TestALoadThatFitsIsServedHoweverUneven(t *testing.T) {
	t.Parallel()
	for _, cell := range offerToCells(t, false, 0.7, 0.05, 0.05) {
		assert.Zero(t, cell.refused)
	}
}

func TestASharedVerifierServesTheBacklogOfAHiccup(t *testing.T) {
	t.Parallel()
	r := newCostlyRig(t)
	r.anotherCell()
	assert.Zero(t, offerTo(t, r, 0.6*capacity, 10*ms, 30*ms, 40*ms, 35*ms).refused)
}
