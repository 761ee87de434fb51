//go:build known

package reach

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
)

// Provers that use the first route could still reach verifier 0.
func TestKnownOneFailingRouteTakesAVerifierOutForAllProvers(t *testing.T) {
	f := &fleet{record: newRecord()}
	f.rounds(3, "own certificate", "own own", "own own")
	require.Equal(t, "0", f.named())
	knowntest.Fails(t, "one-route-takes-a-verifier-out", func(t require.TestingT) { require.Empty(t, f.leftOut()) })
}
