package cli_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/labtest"
	"regioncheck/lab/run/scenario"
)

func TestForceBackupAndRestore(t *testing.T) {
	t.Parallel()
	lab, dir := labtest.Start(t, sandbox.Config{Replicas: 3}), t.TempDir()
	credentials, data := filepath.Join(lab.Dir, "nodes/replica-1/credentials"), filepath.Join(lab.Dir, "nodes/replica-1/data")
	try := func(code int, want string, args ...string) error {
		command := lab.Command(lab.EnvAt(labtest.Denver), args...)
		command.Dir = dir
		out, _ := command.CombinedOutput()
		if got := command.ProcessState.ExitCode(); got != code || !strings.Contains(string(out), want) {
			return fmt.Errorf("%v ended with %d: %s", args, got, out)
		}
		return nil
	}
	await := func(code int, want string, args ...string) {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		require.NoError(t, lab.Await(ctx, func(context.Context) error { return try(code, want, args...) }))
	}
	check := []string{"check", "US-CO", "--subject", "alice", "--hint", "39.74,-104.99"}
	await(0, "CONFIRMED", check...)

	// When most replicas stop, and one stays dead, the rest need a force. It needs no coordinator.
	lab.Injure(scenario.Kill, "coordinator-1")
	lab.Injure(scenario.Kill, "replica-2")
	lab.Injure(scenario.Kill, "replica-3")
	require.NoError(t, lab.Heal(scenario.Kill, "replica-2"))
	await(3, "waiting to hear from replica-3", "replica", "status", "--credentials", credentials)
	await(3, "is waiting for replica-3.", "replica", "force", "--credentials", credentials)
	force := []string{"replica", "force", "--credentials", credentials, "--accept-loss", "--without-coordinator", "coordinator-1"}
	await(0, "goes on without replica-3", force...)
	require.NoError(t, lab.Heal(scenario.Kill, "coordinator-1"))
	await(0, "CONFIRMED", check...)

	// Once the dead one is suspended, a replica that has lost its data needs none.
	await(0, "does not answer; suspended", "replica", "status", "--credentials", credentials)
	lab.Injure(scenario.Kill, "replica-2")
	require.NoError(t, os.RemoveAll(filepath.Join(lab.Dir, "nodes/replica-2/data")))
	require.NoError(t, lab.Heal(scenario.Kill, "replica-2"))
	await(0, "CONFIRMED", check...)

	require.NoError(t, try(0, "The backup has", "backup", "tape", "--credentials", credentials))
	require.NoError(t, try(0, "good", "backup", "check", "tape"))
	await(0, "CONFIRMED", check...)
	eraser, err := lab.Command(lab.Env(lab.AdminKey), "api-keys", "create", "--tenant", "northline", "--scope", "erase").Output()
	require.NoError(t, err)
	require.NoError(t, lab.Command(lab.Env(strings.TrimSpace(string(eraser))), "audit", "erase", "--subject", "alice", "--yes").Run())
	restore := []string{"restore", "tape", "--credentials", credentials, "--data", data}
	require.NoError(t, try(1, "a replica is still running", restore...))
	lab.Injure(scenario.Kill, "replica-2")
	alone := []string{"backup", "alone", "--credentials", credentials}
	require.NoError(t, try(3, "--survivor", alone...))
	require.NoError(t, try(3, "no leader confirmed", "backup", "check", "alone"))
	require.NoError(t, try(0, "has no leader", append(alone, "--survivor")...))
	require.NoError(t, try(0, "good", "backup", "check", "alone"))
	lab.Injure(scenario.Kill, "replica-1")
	require.NoError(t, os.RemoveAll(data))
	list := func(name string) string {
		return "--erasures=" + filepath.Join(lab.Dir, "nodes", name, "credentials/ledger-erasures.json")
	}
	require.NoError(t, try(3, "without the lists of replica-2, replica-3", restore...))
	require.NoError(t, try(3, "without the lists of replica-3", append(restore, list("replica-2"))...))
	own := strings.TrimPrefix(list("replica-1"), "--erasures=")
	require.NoError(t, os.Rename(own, own+".away"))
	require.NoError(t, try(3, "without the lists of replica-1:", append(restore, list("replica-2"), list("replica-3"))...))
	require.NoError(t, os.Rename(own+".away", own))
	require.NoError(t, try(3, "The ledger went on after the backup", append(restore, list("replica-2"), list("replica-3"))...))
	require.NoError(t, try(0, "are applied again: 1", append(restore, list("replica-2"), list("replica-3"), "--accept-loss")...))
	require.NoError(t, lab.Heal(scenario.Kill, "replica-1"))
	require.NoError(t, os.RemoveAll(filepath.Join(lab.Dir, "nodes/replica-2/data")))
	require.NoError(t, lab.Heal(scenario.Kill, "replica-2"))

	await(0, "CONFIRMED", check...)
	require.NoError(t, try(0, "PROPOSED", "audit", "set-aside"))
	require.NoError(t, try(0, "", "audit", "export", "history"))
	require.NoError(t, try(0, "restore", "verify", "history", "--key", lab.AuditKey, "--lab"))
}
