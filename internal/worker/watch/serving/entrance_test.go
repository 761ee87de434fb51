package serving

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/worker/watch/excuse"
)

// doors has the addresses that answer. The operator's begin with "balancer".
type doors map[string]bool

func (doors) Has(address string) bool { return strings.HasPrefix(address, "balancer") }

func (d doors) Probe(_ context.Context, address string) error {
	if d[address] {
		return nil
	}
	return errUnforeseen
}

// enterAndShut has an agent call an address, which then fails.
func (r *rig) enterAndShut(address string, answered bool) {
	r.doors[address] = answered
	r.one.Entered(cobalt, address)
	r.pass(5 * time.Second)
	require.Empty(r.t, r.all())
	clear(r.doors)
}

func TestAFailureOfTheEntranceThatAgentsUseIsAnOutage(t *testing.T) {
	r := newRig(t, 5)
	r.enterAndShut("balancer", true)
	fromMs := r.nowMs()
	r.pass(30 * time.Second)
	r.one, r.two = r.newNode(), r.newNode()
	r.pass(30 * time.Second)
	toMs := r.nowMs()
	r.doors["balancer"] = true
	r.pass(30 * time.Second)
	down := r.excuses(excuse.Down, "")
	require.Len(t, down, 1)
	assert.InDelta(t, fromMs-1000, down[0].FromMs, 1000)
	assert.InDelta(t, toMs+3000, down[0].ToMs, 3000)
}

func TestAHostEarnsNoExcuseByNamingAnEntrance(t *testing.T) {
	for address, answered := range map[string]bool{"its-own-proxy": true, "balancer:1": false} {
		r := newRig(t, 5)
		r.enterAndShut(address, answered)
		r.pass(2 * time.Minute)
		assert.Empty(t, r.all(), address)
	}
}

func TestARetiredEntranceIsNoOutageOnceAgentsComeByAnother(t *testing.T) {
	r := newRig(t, 5)
	r.enterAndShut("balancer", true)
	for range 20 {
		r.one.Entered(cobalt, "another")
		r.pass(time.Second)
	}
	assert.False(t, covers(r.all(), r.nowMs()))
}

func TestAnEntranceThatWorksBetweenTwoProbesIsStillAnOutage(t *testing.T) {
	r := newRig(t, 5)
	r.enterAndShut("balancer", true)
	r.pass(10 * time.Second)
	r.one.Entered(cobalt, "balancer")
	r.pass(time.Minute)
	assert.True(t, covers(r.all(), r.nowMs()))
}

func TestAnEntranceThatAnswersAnyCoordinatorIsNoOutage(t *testing.T) {
	r := newRig(t, 5)
	r.doors["balancer"] = true
	r.two.Entrances = doors{}
	r.one.Entered(cobalt, "balancer")
	r.pass(time.Minute)
	assert.Empty(t, r.all())
}
