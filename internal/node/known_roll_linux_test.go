//go:build known

package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/cli/roll"
)

func TestKnownARollThatIsKilledLeavesItsWaveDrained(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c, killed, over := start(t, 1, 1, 5), make(chan struct{}), make(chan error)
		walk := c.walk(func(string) error { // From here on it does no more than a dead process would.
			close(killed)
			return <-over
		})
		go func() { over <- walk.Roll(t.Context(), roll.Wave{Verifiers: []string{"v1"}}) }()
		<-killed
		time.Sleep(10 * walk.Timeout)
		draining := decoded[api.Status](c, "status").Draining()
		over <- nil
		<-over
		knowntest.Fails(t, "killed-roll-leaves-drain", func(t require.TestingT) { require.Empty(t, draining) })
	})
}
