package ledger_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/pki/identity"
)

// checkInAt sends a replica one check-in, as it is, and returns the reply. It repeats one that is sent elsewhere.
func checkInAt(ctx context.Context, cluster *ledgertest.Cluster, n *ledgertest.Node, in entry.CheckIn) (rpc.Frame, error) {
	link := rpc.NewLink(cluster.Authority.Issue(identity.Coordinator, in.Name), n.Addr, func(string, *rpc.Announcement) {})
	defer link.Stop()
	for {
		reply, err := link.Exchange(ctx, nil, rpc.Frame{Kind: rpc.KindCheckIn, Marks: []entry.Mark{{}}, Payload: in.Append(nil)})
		if !errors.Is(err, rpc.ErrElsewhere) || sleep.For(ctx, time.Millisecond) != nil {
			return reply, err
		}
	}
}

// The slow disk leaves time between the election and the first command.
func TestAReplicaThatHasAppliedNoCommandAnswersNoCoordinator(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.New(t, 1)
		n := cluster.Nodes[0]
		n.CredentialsSync.Store(int64(40 * time.Millisecond))
		n.Start()
		reply, err := checkInAt(patient(t), cluster, n, entry.CheckIn{Name: "c1"})
		require.NoError(t, err)
		require.NotZero(t, reply.Marks[0].Index)
	})
}
