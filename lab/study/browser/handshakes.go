package browser

import (
	"bytes"
	"context"
	"fmt"

	"regioncheck/api"
	"regioncheck/lab/cluster"
)

// handshakes counts connections by the handshake that they needed: a full one, a resumed one, or none.
type handshakes [3]float64

// handshakesAt returns what some verifiers have counted so far.
func handshakesAt(ctx context.Context, c *cluster.Cluster, targets []api.Target) (sum handshakes, _ error) {
	for _, target := range targets {
		metrics, err := c.Ops(ctx, target.ID, "/metrics")
		if err != nil {
			return sum, err
		}
		for i, kind := range []string{"full", "resumed", "none"} {
			_, rest, _ := bytes.Cut(metrics, fmt.Appendf(nil, "regioncheck_verifier_connections_total{handshake=%q}", kind))
			var count float64
			if _, err := fmt.Fscan(bytes.NewReader(rest), &count); err != nil {
				return sum, fmt.Errorf("read the count of handshakes at %s: %w", target.ID, err)
			}
			sum[i] += count
		}
	}
	return sum, nil
}
