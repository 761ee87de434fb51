package ledger_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger"
	"regioncheck/internal/pki/identity"
)

func TestAWorkerThatReadAGivenUpEntryStopsOnlyItself(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		cluster, coordinator := startListed(t, version.Newest, vfs.NewMem())
		worker, lost := cluster.NewClient(identity.Coordinator), make(chan struct{}, 1)
		worker.AsWorker(func() { lost <- struct{}{} })
		returned := save(t, worker, proposal(worker, "north", "returned"))
		require.NoError(t, coordinator.RequireAndKeep(patient(t), worker.OwnMark()))
		leader, followers := cluster.Roles()
		putBack := copyMachines(followers[0])
		followers[1].Kill()
		save(t, worker, proposal(worker, "north", "never returned"))
		leader.Kill()
		putBack()
		followers[1].Start()
		_, err := coordinator.Head(patient(t), "north")
		require.NoError(t, err)

		_, err = worker.Head(within(t, 2*time.Second), "north")
		require.Error(t, err)
		require.Len(t, lost, 1)
		require.ErrorIs(t, coordinator.RequireAndKeep(patient(t), worker.OwnMark()), ledger.ErrGivenUp)
		head, err := coordinator.Head(within(t, 5*time.Second), "north")
		require.NoError(t, err)
		require.Equal(t, returned.Seq, head.Seq)
	})
}
