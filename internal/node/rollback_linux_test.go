package node_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/lab/check/history"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/labtest"
	"regioncheck/lab/load"
	"regioncheck/lab/run/scenario"
)

// The replica's and the coordinator's whole machines go back, and the verifiers restart on their own disks.
func TestANewCoordinatorRefusesALedgerThatWasRolledBack(t *testing.T) {
	t.Parallel()
	const replica, coordinator = "replica-1", "coordinator-1"
	lab := labtest.Start(t, sandbox.Config{})
	require.NoError(t, lab.KeepData(scenario.Replica))
	lab.Play(load.Prover{Tenant: sandbox.Tenant, Region: "US-CO", Subject: "alice", Kind: history.Honest, Position: labtest.Denver})
	time.Sleep(2 * time.Second) // for the next note

	require.True(t, lab.Injure(scenario.Kill, coordinator))
	require.True(t, lab.Injure(scenario.Rewind, replica))
	for node, note := range map[string]string{replica: "ledger-progress", coordinator: "ledger-marks"} {
		credentials, _ := lab.CredentialsDir(node)
		require.NoError(t, os.Remove(filepath.Join(credentials, note)))
	}
	for _, verifier := range lab.Nodes().Of(scenario.Verifier).Names() {
		require.True(t, lab.Injure(scenario.Kill, verifier))
		require.NoError(t, lab.Heal(scenario.Kill, verifier))
	}
	require.NoError(t, lab.Heal(scenario.Rewind, replica))
	require.NoError(t, lab.Heal(scenario.Kill, coordinator))
	require.NoError(t, lab.Await(t.Context(), func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
		defer cancel()
		_, err := lab.As(lab.APIKeys[sandbox.Tenant]).Audit(ctx, api.AuditQuery{})
		require.Error(t, err, "the audit log is served without the verdict")
		if log, _ := os.ReadFile(filepath.Join(lab.Dir, "logs", coordinator+".log")); !strings.Contains(string(log), "rolled back") {
			return errors.New("the coordinator has not said why it waits")
		}
		return nil
	}))
}

// The replica's restart looks like a rollback, and no node is left that could tell them apart.
func TestANewWorkerWaitsForMarksWithItsCoordinator(t *testing.T) {
	t.Parallel()
	const replica, coordinator = "replica-1", "coordinator-1"
	lab := labtest.Start(t, sandbox.Config{Coordinators: 2})
	require.NotNil(t, lab.Check(labtest.Denver).Verdict)
	for _, name := range append(lab.Nodes().Of(scenario.Verifier).Names(), "coordinator-2", replica) {
		require.True(t, lab.Injure(scenario.Kill, name))
	}
	require.NoError(t, lab.Heal(scenario.Kill, replica))
	require.NoError(t, syscall.Kill(lab.Processes(coordinator)[1], syscall.SIGKILL))
	for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(tick) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		_, err := lab.As(lab.APIKeys[sandbox.Tenant]).Audit(ctx, api.AuditQuery{})
		cancel()
		require.Error(t, err, "the audit log is served with no witness")
	}
}
