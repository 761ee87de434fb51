package verifier

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"regioncheck/internal/verifier/stamp"
)

func TestMissingStampsAreToldOf(t *testing.T) {
	for missing, withhold := range map[string]func(*rig){
		"arrivals":   func(r *rig) { r.NoReceiveStamps = true },
		"departures": func(r *rig) { r.Stamped = func(stamp.Datagram) []stamp.Datagram { return nil } },
	} {
		r, log := newRig(t), new(strings.Builder)
		v := &Verifier{engine: r.engine, ticks: steps(1), cfg: Config{Log: slog.New(slog.NewTextHandler(log, nil))}}
		unstamped := func() bool {
			for range 10 {
				c := r.client(ms)
				c.send(c.hello(), 0)
				r.run(20 * time.Millisecond)
			}
			return (&Cell{verifier: v, account: r.account}).Status().Unstamped
		}
		assert.False(t, unstamped(), missing)
		assert.Empty(t, log.String(), missing)

		withhold(r)
		assert.True(t, unstamped(), missing)
		assert.True(t, unstamped(), missing)
		assert.Equal(t, 1, strings.Count(log.String(), "no kernel stamps"), missing)
		assert.Equal(t, tripCounts{stamped: 30, clocked: 60}, r.engine.counts.stamps.udp, missing)

		r.NoReceiveStamps, r.Stamped = false, nil
		assert.False(t, unstamped(), missing)
	}
}

func TestAHostInDoubtIsToldOfBeforeAnyRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, log := newRig(t), new(strings.Builder)
		v := &Verifier{engine: r.engine, ticks: steps(1), cfg: Config{Log: slog.New(slog.NewTextHandler(log, nil))}}
		doubt := errors.New("nobody has looked")
		v.stamps.doubtHost = func() error { return doubt }
		cell := &Cell{verifier: v, account: r.account}
		assert.True(t, cell.Status().Unstamped)
		assert.Contains(t, log.String(), "nobody has looked")

		doubt = nil
		time.Sleep(stamp.InspectEvery)
		assert.False(t, cell.Status().Unstamped)
	})
}

func TestBrowsersThatLoseTheirStampsToARefusedFilterAreToldOf(t *testing.T) {
	for _, unfiltered := range []bool{true, false} {
		r := newRig(t)
		r.engine.unfiltered = unfiltered
		for range stampsMemory {
			r.engine.counts.stamps.add(true, false, false)
			r.engine.counts.stamps.add(false, true, true)
		}
		assert.Equal(t, unfiltered, r.status().Unstamped)
	}
}

// steps is a clock that moves in steps of that length.
func steps(tick time.Duration) stamp.Clock {
	var now time.Duration
	return func() stamp.Reading {
		now += 200
		return stamp.Reading{Before: (now - 100).Truncate(tick), After: now.Truncate(tick)}
	}
}

func TestAClockThatTurnsCoarseVoidsWhatItMeasured(t *testing.T) {
	r := newRig(t)
	v := &Verifier{engine: r.engine, ticks: steps(1), cfg: Config{Log: slog.New(slog.DiscardHandler)}}
	picked := (&Cell{verifier: v, account: r.account}).Status()
	assert.False(t, picked.Stopping)
	assert.LessOrEqual(t, picked.StalledUntil, picked.Clock)

	v.ticks = steps(4 * ms)
	during := (&Cell{verifier: v, account: r.account}).Status()
	assert.True(t, during.Stopping)
	assert.Greater(t, during.StalledUntil, during.Clock)

	v.ticks = steps(1)
	r.run(time.Second)
	after := (&Cell{verifier: v, account: r.account}).Status()
	assert.False(t, after.Stopping)
	assert.Greater(t, after.StalledUntil, during.Clock)
	assert.Less(t, after.StalledUntil, after.Clock)
}
