//go:build known

package throttle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/ledger/throttle"
)

// The link is free. The pings are late because the followers wait for a core, which their leader cannot see.
func TestKnownStarvedFollowersSlowEveryRead(t *testing.T) {
	link := throttle.New()
	for step := range 100 {
		link.Steer(50*time.Millisecond*time.Duration(step%5)/4, 0)
	}
	knowntest.Fails(t, "lookups-behind-polite-work", func(t require.TestingT) { require.Equal(t, throttle.New().Page(), link.Page()) })
}
