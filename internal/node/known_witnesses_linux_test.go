//go:build known

package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/simtest"
)

func TestKnownARollbackPassesIfMostVerifiersKnowNoBetter(t *testing.T) {
	simtest.Run(t, "in fake time", func(t *testing.T) {
		denied := deniesAVerdictAfterARollback(t, []string{"v1", "v2", "v3"}, []string{"v4", "v5"})
		knowntest.Fails(t, "k2-witnesses-unreachable", func(t require.TestingT) { require.False(t, denied) })
	})
}
