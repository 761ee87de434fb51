package node

import (
	"context"
	"errors"

	"regioncheck/internal/ledger/replica"
)

func (n *node) runReplica(ctx context.Context) error {
	if n.Data == "" {
		return errors.New("a replica needs a data folder")
	}
	r, err := replica.Start(replica.Config{
		Identity: n.id, Dir: n.Data, Credentials: n.Credentials, Listen: n.Listen, Members: n.keeper.state.Load().Cluster.Replicas, Log: n.Log, Metrics: n.metrics,
		Founder: func() bool { return n.keeper.state.Load().Founder },
	})
	if err != nil {
		return err
	}
	n.watchDisk()
	n.part.Store(&part{ready: r.Ready})
	n.keeper.used = r.Used
	n.keeper.runRemote(ctx)
	return r.Close()
}
