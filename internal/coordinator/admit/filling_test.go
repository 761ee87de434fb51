package admit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"regioncheck/internal/base/meter"
)

func TestSlowProversGetNoMoreOnceTheLedgerHasShownThatTheyFillIt(t *testing.T) {
	c, now := stopped()
	assert.Equal(t, 10_000, issue(c, now, "slow", 1250, 8))
	c.own[0].resource = fixed{Budget: 1500, Proven: 400} // Most asks have brought no save yet, so the budget is generous.
	*now += renewEvery
	assert.Zero(t, issue(c, now, "slow", 1250, 1))
	assert.Equal(t, 30, issue(c, now, "other", 30, 1))
	for range 7500 {
		c.Submitted("slow", 5*time.Second)
	}
	assert.Equal(t, 400, issue(c, now, "slow", 400, 1))
}

func TestALightLoadSitsOutTheUpkeepOfSlowDisks(t *testing.T) {
	for name, c := range map[string]struct {
		usual, silent time.Duration
		piledUp       int
		stalled       bool
	}{
		"slow disks":       {300 * ms, 1200 * ms, 40, false},
		"that have hung":   {300 * ms, 1600 * ms, 50, true},
		"and a heavy load": {300 * ms, 1200 * ms, 1000, true},
		"quick disks":      {5 * ms, 800 * ms, 30, true},
	} {
		a := newAlone()
		a.play(time.Second, 40, meter.Reading{Arrived: 2, Served: 2, Wait: c.usual})
		_, stalled := a.play(a.bank.Step, 40, meter.Reading{Arrived: c.piledUp, Silent: c.silent})
		assert.Equal(t, c.stalled, stalled, name)
	}
}
