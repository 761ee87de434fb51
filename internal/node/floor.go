package node

// A node passes on the highest cluster version that it has heard of, and whoever hears it adopts it. This release runs only
// from version.Floor. So if it joined a cluster at an earlier version, it would finish that upgrade with nobody's consent, and shut
// the older nodes out. A node whose folder is from before the floor therefore asks first, and sends nothing that could raise a version.

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/pki/identity"
)

const floorPause = 200 * time.Millisecond

// reachFloor returns nil once the node may run, or ctx has ended. It returns a version.UnfinishedError if the cluster runs below the floor.
func (n *node) reachFloor(ctx context.Context) error {
	if n.id.Version.Active() >= version.Floor {
		return nil
	}
	ask := n.askReplicas
	if n.id.Role == identity.Verifier {
		caller := enrol.NewCaller(n.id)
		defer caller.Reset()
		coordinators := n.keeper.remote(caller)
		ask = func(ctx context.Context) (version.Cluster, error) {
			news, err := n.keeper.ask(ctx, coordinators, nil)
			return max(news.Cluster.Version, version.V1), err
		}
	}
	complain := rate.Sometimes{Interval: time.Minute}
	for ctx.Err() == nil {
		active, err := ask(ctx)
		if err == nil {
			n.id.Version.Hear(active)
			return active.CheckFloor()
		}
		complain.Do(func() {
			n.Log.Warn("this node's folder is from before release 0.7.0, so it waits to hear that the cluster is upgraded or stopped", "error", err)
		})
		_ = sleep.For(ctx, floorPause) // The loop ends with ctx.
	}
	return nil
}

// askReplicas returns the version of the first other replica that answers. If this is a replica, and nothing listens at the
// addresses of enough others to make a majority with it, the ledger is stopped. It then begins again at the floor.
func (n *node) askReplicas(ctx context.Context) (version.Cluster, error) {
	replicas := n.keeper.state.Load().Cluster.Replicas
	stopped := 0
	var failures []error
	for name, addr := range replicas {
		if name == n.id.Name {
			stopped++
			continue
		}
		active, err := rpc.AskVersion(ctx, n.id, addr)
		if err == nil {
			return active, nil
		}
		if errors.Is(err, syscall.ECONNREFUSED) {
			stopped++
		}
		failures = append(failures, fmt.Errorf("%s: %w", name, err))
	}
	if n.id.Role == identity.Ledger && stopped > len(replicas)/2 {
		return version.Floor, nil
	}
	return 0, fmt.Errorf("no replica answers: %w", errors.Join(failures...))
}
