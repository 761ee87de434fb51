//go:build known

package admit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
)

func TestKnownChallengesThatAreNeverSubmittedHoldAnotherTenantBack(t *testing.T) {
	leaving := &flow{tenant: "eastline", rate: steady(5, 60, 5000), abandons: true}
	prompt := &flow{tenant: "northline", rate: steady(0, 60, 1600)}
	s := sim{link: 2000, coordinators: 1, seconds: 60, flows: []*flow{leaving, prompt}}
	s.run()
	require.Equal(t, 1.0, prompt.admittedShare(0, 5))
	knowntest.Fails(t, "unsubmitted-hold-others-back", func(t require.TestingT) { require.Greater(t, prompt.admittedShare(5, 60), 0.99) })
}
