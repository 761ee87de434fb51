package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
)

// The far replica lacks the verdict, so the survivors' logs do not show that it was committed. Its coordinator is lost too.
func TestAForceKeepsTheLastVerdictOfALostZone(t *testing.T) {
	t.Parallel()
	for lost := range 2 {
		simtest.Run(t, fmt.Sprint("the leader survives: ", lost == 1), func(t *testing.T) {
			cluster := ledgertest.Start(t, 3)
			c := cluster.NewClient(identity.Coordinator)
			first := save(t, c, proposal(c, "north", "ann"))
			leader, followers := cluster.Roles()
			near, far := []*ledgertest.Node{leader, followers[0]}, followers[1]
			far.Kill()
			last := save(t, c, proposal(c, "north", "bob"))
			ledgertest.PowerCut(0, near...)
			c.Close()
			cluster.Client().Close()

			survivor := near[1-lost]
			survivor.Start()
			far.Start()
			operator := cluster.NewClient(identity.Ledger)
			awaitProblem(cluster, far, "waiting to hear")
			cluster.Await(func() error { return operator.ForceRecovery(patient(t), []string{far.Name, survivor.Name}, nil) })
			require.Equal(t, []ledger.Saved{first, last}, audit(t, cluster.NewClient(identity.Coordinator)))
		})
	}
}

// The saves' own reply is held back, and they are applied. No other request may show them meanwhile.
func TestNoReplyShowsAVerdictBeforeItsCommitIsNoted(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		const sync = 300 * time.Millisecond
		cluster := ledgertest.Start(t, 3)
		c, other := cluster.Client(), cluster.NewClient(identity.Coordinator)
		save(t, other, proposal(c, "north", "ann"))
		time.Sleep(time.Second)
		for _, n := range cluster.Nodes {
			n.CredentialsSync.Store(int64(sync))
		}
		p, began := proposal(c, "north", "bob"), time.Now()
		c.Submit([]ledger.Proposal{p}, func([]ledger.Result) {})
		time.Sleep(sync + sync/3)
		took := make(chan time.Duration)
		requests := []func() error{
			func() error { _, err := other.Save(patient(t), p); return err },
			func() error { _, _, err := other.Find(patient(t), p.ID); return err },
			func() error { _, err := other.Read(patient(t), ledger.Query{Tenant: "north"}); return err },
			func() error { _, err := other.Head(patient(t), "north"); return err },
		}
		for _, request := range requests {
			go func() {
				if err := request(); err != nil {
					t.Error(err)
				}
				took <- time.Since(began)
			}()
		}
		for range requests {
			require.GreaterOrEqual(t, <-took, 2*sync)
		}
	})
}
