package ledgertest

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/version"
)

// StartAt is Start for a ledger that an earlier release founded, and whose upgrade is not finished.
func StartAt(tb testing.TB, replicas int, active version.Cluster) *Cluster {
	tb.Helper()
	c := NewAt(tb, replicas, active)
	for _, n := range c.Nodes {
		n.Start()
	}
	c.AwaitReady()
	return c
}

// Finish raises the cluster version to the newest.
func (c *Cluster) Finish() {
	c.tb.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	active, err := c.client.RaiseVersion(ctx, version.Newest)
	require.NoError(c.tb, err)
	require.Equal(c.tb, version.Newest, active)
}
