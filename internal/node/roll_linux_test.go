package node_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/client/operator"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/cli/roll"
)

// walk has a key that can only drain.
func (c *cluster) walk(restart func(name string) error) *roll.Walk {
	var mu sync.Mutex
	return &roll.Walk{
		Cells: []*operator.Client{operator.For(c.client(c.must("api-keys", "create", "--scope", "drain")))}, Timeout: 10 * time.Second, Tell: c.t.Logf,
		Restart: func(_ context.Context, name string) error {
			mu.Lock()
			defer mu.Unlock()
			return restart(name)
		},
	}
}

func TestARollHalvesAWaveThatTheServiceRefuses(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 1, 5)
		walk := c.walk(func(name string) error {
			c.stop(name)
			assert.Equal(t, []string{name}, decoded[api.Status](c, "status").Draining())
			c.confirm()
			c.run(name)
			return nil
		})
		require.NoError(t, walk.Roll(t.Context(), roll.Wave{Verifiers: []string{"v1", "v2"}}))
		assert.Equal(t, []string{"v1", "v2"}, walk.Restarted)
		assert.Empty(t, decoded[api.Status](c, "status").Draining())

		c.stop("v5")
		time.Sleep(time.Second)
		require.NoError(t, walk.Roll(t.Context(), roll.Wave{Verifiers: []string{"v3"}}))
		assert.Equal(t, []string{"v3"}, walk.Refused)
		_, err := walk.Cells[0].Drain(t.Context(), true, "v3")
		require.ErrorContains(t, err, "only an admin key can force")
		require.ErrorContains(t, walk.Cells[0].RemoveNode(t.Context(), "v5", false), "lacks the scope")

		c.must("nodes", "wait", "l1")
		c.refused(3, "gave up on v5", "nodes", "wait", "v5", "--timeout", "2s")
		c.refused(3, "cannot do without them: v1, v2, v3, v4", "verifiers", "roll")
	})
}

func TestARollThatFailsLeavesNothingDrained(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 1, 5)
		for why, result := range map[string]error{"no route": errors.New("no route"), "not seen to start again in time: v1": nil} {
			walk := c.walk(func(string) error { return result })
			require.ErrorContains(t, walk.Roll(t.Context(), roll.Wave{Verifiers: []string{"v1"}}), why)
			assert.Empty(t, walk.Restarted)
			assert.Empty(t, decoded[api.Status](c, "status").Draining())
		}
		c.refused(1, "restart v2: exit status 7: v2 is locked", "verifiers", "roll", "v2", "--", "sh", "-c", "echo $0 is locked; exit 7", "{}")
	})
}

func TestStatusCountsTheFailuresThatTheClusterCanTake(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 5, 2, 4)
		assert.Equal(t, &api.FailureTolerance{Replicas: 2, Coordinators: 1}, decoded[api.Status](c, "status").FailureTolerance)
		c.stop("l5")
		c.stop("c2")
		time.Sleep(3 * time.Second)
		c.refused(3, "1 more of the replicas fail, and 0 more of the coordinators", "status")
	})
}

func TestARollLeavesAnotherOperatorsDrainAlone(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 1, 5)
		c.must("verifiers", "drain", "v1")
		walk := c.walk(func(string) error { return errors.New("it must not be restarted") })
		assert.NoError(t, walk.Roll(t.Context(), roll.Wave{Verifiers: []string{"v1"}}))
		assert.Equal(t, []string{"v1"}, decoded[api.Status](c, "status").Draining())
		c.refused(3, "skipped: v1", "verifiers", "roll", "v1", "--", "false", "{}")
	})
}

func TestADrainDuringAWaveOutlastsTheRoll(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 1, 5)
		walk := c.walk(func(name string) error {
			c.must("verifiers", "drain", "--force", name)
			return errors.New("the machine is being repaired")
		})
		assert.ErrorContains(t, walk.Roll(t.Context(), roll.Wave{Verifiers: []string{"v1"}}), "being repaired")
		time.Sleep(10 * walk.Timeout)
		assert.Equal(t, []string{"v1"}, decoded[api.Status](c, "status").Draining())
	})
}

func TestTheDrainOfARollThatIsKilledEndsByItself(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c, killed, over := start(t, 1, 1, 5), make(chan struct{}), make(chan error)
		walk := c.walk(func(string) error { // From here on it does no more than a dead process would.
			close(killed)
			return <-over
		})
		go func() { over <- walk.Roll(t.Context(), roll.Wave{Verifiers: []string{"v1"}}) }()
		<-killed
		time.Sleep(walk.Timeout)
		assert.Equal(t, []string{"v1"}, decoded[api.Status](c, "status").Draining(), "it may still be restarting")
		time.Sleep(9 * walk.Timeout)
		assert.Empty(t, decoded[api.Status](c, "status").Draining())
		over <- nil
		<-over
	})
}

func TestARollRestartsNoVerifierWhoseDrainHasEnded(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c, over := start(t, 1, 1, 5), make(chan error)
		walk := c.walk(func(string) error { return errors.New("it must not be restarted") })
		go func() { over <- walk.Roll(t.Context(), roll.Wave{Verifiers: []string{"v1"}}) }()
		time.Sleep(api.ChallengeLife / 2)
		c.must("verifiers", "undrain", "v1")
		assert.ErrorContains(t, <-over, "v1 is no longer drained")
	})
}

func TestWaitingForASpare(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 1, 4)
		c.join("s1", c.must("replica", "add", "s1", "--spare", "--address", c.host()+":17400"))
		c.must("nodes", "wait", "s1")
		c.stop("s1")
		c.refused(3, "gave up on s1", "nodes", "wait", "s1", "--timeout", "5s")
		c.refused(1, `no node "typo"`, "nodes", "wait", "typo")
	})
}
