package ledger_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/base/version"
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

func TestTheLogListsACoordinatorOfTheLastReleaseAndAllowsNoProof(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.StartAt(t, 3, version.V3)
		leader := cluster.Leader()
		// listed checks the reply as that release does, and returns the list and the ledger's mark.
		listed := func(in entry.CheckIn) (entry.Coordinators, entry.Mark) {
			reply, err := checkInAt(patient(t), cluster, leader, in)
			require.NoError(t, err)
			r := codec.NewReader(reply.Payload)
			require.Equal(t, in.Barrier, r.Uvarint())
			list, err := entry.DecodeCoordinators(r.Bytes())
			require.NoError(t, err)
			require.NoError(t, r.Close())
			require.Equal(t, list.At, reply.Marks[1].Position)
			return list, reply.Marks[0]
		}
		runs := func(list entry.Coordinators) (runs []uint64) {
			for _, m := range list.Members {
				require.False(t, m.Joining)
				runs = append(runs, m.Run)
			}
			return runs
		}

		first, mark := listed(entry.CheckIn{Name: "c1", Run: 3, Barrier: 1})
		require.Equal(t, mark.Position, first.At, "a replica of that release takes up a list only at its own entry")
		require.ElementsMatch(t, []uint64{3, 0}, runs(first), "a member with no run can give no proof")

		same, later := listed(entry.CheckIn{Name: "c1", Run: 3, Barrier: 2})
		require.Equal(t, first, same)
		require.Greater(t, later.Index, mark.Index, "only a new entry lowers its barrier")

		listed(entry.CheckIn{Name: "c2", Run: 5})
		restarted, _ := listed(entry.CheckIn{Name: "c1", Run: 7, Barrier: 1})
		require.ElementsMatch(t, []uint64{5, 7, 0}, runs(restarted))
	})
}
