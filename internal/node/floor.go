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
	if n.id.Role == identity.Verifier {
		return n.askCoordinator(ctx)
	}
	complain := rate.Sometimes{Interval: time.Minute}
	for ctx.Err() == nil {
		active, err := n.askReplicas(ctx)
		if err == nil {
			n.id.Version.Hear(active)
			return active.CheckFloor()
		}
		complain.Do(func() {
			n.Log.Warn("this node's folder is from before release 0.8.0, so it waits to hear that the cluster is upgraded or stopped", "error", err)
		})
		_ = sleep.For(ctx, floorPause) // The loop ends with ctx.
	}
	return nil
}

// askCoordinator is for a verifier, which may not wait for an answer: coordinators that start give none until they hear its
// heartbeats. Those carry no version, so it runs meanwhile, and its keeper stops it if a check-in shows a version below the floor.
func (n *node) askCoordinator(ctx context.Context) error {
	caller := enrol.NewCaller(n.id)
	defer caller.Reset()
	news, err := n.keeper.ask(ctx, n.keeper.remote(caller), nil)
	if err != nil {
		return nil // The keeper asks again.
	}
	n.id.Version.Hear(news.Cluster.Version)
	return n.id.Version.Active().CheckFloor()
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
