package ledger_test

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
)

func TestAFollowerThatIsCutOffFromAQuietLedgerHasAProblem(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, 3)
	await := func(troubled ...string) {
		cluster.Await(func() error {
			status, err := cluster.Client().Status(patient(t))
			if slices.ContainsFunc(status.Members, func(m ledger.Member) bool {
				return !m.Up || strings.HasPrefix(m.Problem, "cut off from the leader") != slices.Contains(troubled, m.Name)
			}) {
				return errors.New("not every replica answers as expected")
			}
			return err
		})
	}
	await()
	followers := cluster.Followers()
	followers[0].Isolate(true)
	await(followers[0].Name)
	cluster.Await(func() error {
		status, err := cluster.Client().Status(patient(t))
		if !slices.ContainsFunc(status.Members, func(m ledger.Member) bool {
			return m.Name == followers[1].Name && slices.Equal(m.Behind, []string{followers[0].Name})
		}) {
			return errors.New("the other follower does not say whom it misses")
		}
		return err
	})
	require.ErrorContains(t, cluster.Client().RemoveMember(patient(t), followers[1].Name), "only 1 of 2 voters would be working")
	followers[0].Isolate(false)
	await()
}

func TestAReplicaThatStallsOnceIsNotTakenForDown(t *testing.T) {
	simtest.Test(t, testAReplicaThatStallsOnceIsNotTakenForDown)
}

func testAReplicaThatStallsOnceIsNotTakenForDown(t *testing.T) {
	cluster := ledgertest.Start(t, 3)
	follower := cluster.Followers()[0]
	cluster.Await(func() error { // A busy machine can make the stall longer.
		follower.Freeze()
		var thawing sync.WaitGroup
		defer thawing.Wait()
		thawing.Go(func() {
			time.Sleep(700 * time.Millisecond)
			follower.Thaw()
		})
		status, err := cluster.Client().Status(patient(t))
		if slices.ContainsFunc(status.Members, func(m ledger.Member) bool { return !m.Up }) {
			return errors.New("a replica is taken for down")
		}
		return err
	})
}

func TestStatusDoesNotTakeTheMembersFromASpareThatAnswersFirst(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster := ledgertest.Start(t, 3)
		removed := cluster.Followers()[0]
		require.NoError(t, cluster.Client().RemoveMember(patient(t), removed.Name))
		removed.Stop()
		for _, n := range cluster.Nodes {
			n.Delay(20 * time.Millisecond)
		}
		cluster.NewSpare().Start()
		status, err := cluster.NewClient(identity.Ledger).Status(patient(t))
		require.NoError(t, err)
		require.Len(t, status.Members, 2)
	})
}
