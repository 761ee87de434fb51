package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/verifier/stamp/stamptest"
)

// runSlow runs a verifier whose clock loses 7%.
func (c *cluster) runSlow(name string) {
	stamptest.LosesPercent.Store(7)
	defer stamptest.LosesPercent.Store(0)
	c.run(name)
	time.Sleep(tick) // It makes its clock as it starts.
}

// startWithASlowClock returns a cluster whose coordinators have set v1 aside.
func startWithASlowClock(t *testing.T) *cluster {
	t.Helper()
	c := start(t, 1, 2, 6)
	c.stop("v1")
	c.runSlow("v1")
	time.Sleep(10 * time.Second)
	return c
}

func TestAVerifierWithASlowClockCanBeDrained(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := startWithASlowClock(t)
		c.must("verifiers", "drain", "v1")
		require.Regexp(t, "v1 .*its clock runs slow", c.must("verifiers", "list"))
	})
}

func TestARestartOfEveryNodeButTheLedgerClearsNoSlowClock(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := startWithASlowClock(t)
		others := []string{"c1", "c2", "v2", "v3", "v4", "v5", "v6"}
		for _, name := range append(others, "v1") {
			c.stop(name)
		}
		c.runSlow("v1")
		for _, name := range others {
			c.run(name)
		}
		inService := func() (names []string) {
			if usable, err := c.shared.Load().InService(t.Context()); err == nil {
				for _, listing := range usable.Verifiers {
					names = append(names, listing.Verifier)
				}
			}
			return names
		}
		for range 200 {
			require.NotContains(t, inService(), "v1")
			time.Sleep(tick)
		}
		require.Len(t, inService(), 5)

		c.stop("v1")
		c.run("v1")
		time.Sleep(45 * time.Second)
		require.Contains(t, inService(), "v1", "a mended clock returns by itself")
	})
}
