package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/dustin/go-humanize"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/ledger/archive"
	"regioncheck/internal/ledger/replica"
	"regioncheck/internal/worker/removal"
)

const leastWindow = 64 << 10

func (n *node) runReplica(ctx context.Context) error {
	if n.Data == "" {
		return errors.New("a replica needs a data folder")
	}
	window, err := humanize.ParseBytes(cmp.Or(n.Window, "0"))
	if err != nil || n.Window != "" && window < leastWindow {
		return fmt.Errorf("the window must be a size of 64KiB or more, such as 2GiB, and not %q", n.Window)
	}
	bucket, err := archive.New(n.Archive)
	if err != nil {
		return err
	}
	r, err := replica.Start(replica.Config{
		Window: window, Archive: cmp.Or(n.Bucket, bucket),
		Identity: n.id, Dir: n.Data, Credentials: n.Credentials, Listen: n.Listen, Members: n.keeper.state.Load().Cluster.Replicas, Log: n.Log, Metrics: n.metrics,
		Founder: func() bool { return n.keeper.state.Load().Founder }, Coordinators: enrol.CoordinatorsIn,
		Spare:  func() bool { return n.keeper.state.Load().Spec.Spare },
		Erases: removal.ErasesAServer, OnlyRevokes: catalog.OnlyRevokes,
		Revokes: enrol.Revokes, Revoked: enrol.RevokedIn, BackupKey: enrol.BackupKeyIn, NeverRan: enrol.NeverStartedIn,
	})
	if err != nil {
		return err
	}
	n.watchDisk()
	n.part.Store(&part{ready: r.Ready})
	n.keeper.used = r.Used
	n.keeper.unsaved = r.NoteProblem
	n.keeper.runRemote(ctx)
	return r.Close()
}
