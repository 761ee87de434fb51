package ledger

import (
	"context"

	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/rpc"
)

// Version returns the highest cluster version that the client's node has heard of.
func (c *Client) Version() version.Cluster { return c.id.Version.Active() }

// RaiseVersion raises the cluster version for good, and returns the one that is then active.
// The caller must know that every node supports it.
func (c *Client) RaiseVersion(ctx context.Context, to version.Cluster) (version.Cluster, error) {
	reply, err := c.call(ctx, rpc.KindRaiseVersion, rpc.EncodeNumber(uint64(to)))
	if err != nil {
		return 0, err
	}
	active, err := rpc.DecodeNumber(reply)
	return version.Cluster(active), err
}
