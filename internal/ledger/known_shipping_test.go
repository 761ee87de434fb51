//go:build known

package ledger_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/simtest"
)

func TestKnownALossOfEveryReplicaLosesNoReturnedVerdict(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 1)
		time.Sleep(mostLost)
		last := s.save("ann")
		s.Nodes[0].Wipe()
		backedUp := s.backedUp()
		knowntest.Fails(t, "last-seconds-of-backup", func(t require.TestingT) { require.Equal(t, last.Seq, backedUp) })
	})
}
