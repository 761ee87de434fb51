//go:build known

package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/base/simtest"
)

func TestKnownClocksThatAreAllAheadDateAVerdict(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		trueDate := time.Now()
		time.Sleep(24 * time.Hour) // Every node starts with a clock that is so far ahead of the true date.
		_, verdict := start(t, 1, 1, 5).confirm()
		knowntest.Fails(t, "all-clocks-ahead", func(t require.TestingT) { require.WithinDuration(t, trueDate, verdict.SavedAt, time.Hour) })
	})
}
