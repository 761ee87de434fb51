package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/simtest"
)

func TestAnErasedVerdictIsNoOriginOfTravel(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 1, 5)
		after := func(previous *api.Verdict) *api.Verdict {
			return decoded[*api.Verdict](c, "check", "wide", "--api-key", c.tenantKey, "--subject", previous.Subject, "--near-km", "100", "--previous", previous.Token)
		}
		_, first := c.confirm()
		require.NotNil(t, after(first).Travel)

		c.must("audit", "erase", "--yes", "--subject", first.Subject, "--tenant", tenant)
		later := after(first)
		require.Nil(t, later.Travel)
		require.NotNil(t, after(later).Travel)
	})
}
