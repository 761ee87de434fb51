//go:build known

package admit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
)

func TestKnownQuickerProversOvertakeSlowOnesAndQueue(t *testing.T) {
	longest := overtaking(1800 * ms)
	knowntest.Fails(t, "provers-overtake", func(t require.TestingT) { require.Less(t, longest, 2*time.Second) })
}
