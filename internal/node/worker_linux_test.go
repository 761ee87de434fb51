package node_test

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"regioncheck/api"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/labtest"
	"regioncheck/lab/run/scenario"
)

func TestChecksOutliveTheWorkerAndTheWorkerDoesNotOutliveThem(t *testing.T) {
	t.Parallel()
	const coordinator = "coordinator-1"
	lab := labtest.Start(t, sandbox.Config{CoordinatorCPUs: 1})
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	tenant, admin := lab.As(lab.APIKeys[sandbox.Tenant]), lab.Admin()
	var saved string
	// A stall of the machine has the fault made again with the check, so that a stall which the fault causes still fails the test.
	checkAfter := func(fault func()) {
		require.NoError(t, lab.Settled(func() error {
			fault()
			result, err := lab.Try(labtest.Honest(labtest.Denver))
			if err != nil {
				return err
			}
			saved = result.Verdict.Challenge
			_, err = admin.Status(ctx)
			return err
		}))
	}
	read := func(challenge string) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			_, err := tenant.Verdict(ctx, challenge)
			assert.NoError(t, err)
		}, patience, tick)
	}
	goneOrIn := func(state string, pid int) func() bool {
		return func() bool {
			stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
			return err != nil || strings.Contains(string(stat), ") "+state+" ")
		}
	}
	ended := func(pid int) func() bool { return goneOrIn("Z", pid) }
	pids := lab.Processes(coordinator)
	require.Len(t, pids, 2)
	parent, worker := pids[0], pids[1]

	own, err := unix.SchedGetAttr(parent, 0)
	require.NoError(t, err)
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", worker))
	require.NoError(t, err)
	for _, thread := range threads {
		var id int
		_, _ = fmt.Sscan(thread.Name(), &id)
		if its, err := unix.SchedGetAttr(id, 0); err == nil {
			assert.Equal(t, []int{unix.SCHED_BATCH, int(min(own.Nice+10, 19))}, []int{int(its.Policy), int(its.Nice)})
		}
	}
	var memory unix.Rlimit
	require.NoError(t, unix.Prlimit(worker, unix.RLIMIT_DATA, nil, &memory))
	assert.EqualValues(t, 3<<30, memory.Max)

	// Reads keep a share of a core that normal work fills.
	var core unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(parent, &core))
	saved = lab.Check(labtest.Denver).Verdict.Challenge
	busy, rest := context.WithCancel(ctx)
	defer rest()
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		for assert.NoError(t, unix.SchedSetaffinity(0, &core)); busy.Err() == nil; {
			continue
		}
	}()
	read(saved)
	rest()

	// A worker that gets no time at all holds up nothing but reads. A signal to stop is for its coordinator.
	checkAfter(func() {
		require.NoError(t, unix.Kill(worker, unix.SIGCONT))
		read(saved)
		require.NoError(t, unix.Kill(worker, unix.SIGTERM))
		require.NoError(t, unix.Kill(worker, unix.SIGSTOP))
		go tenant.Verdict(ctx, saved) //nolint:errcheck // it only has to wait
	})
	key, err := admin.CreateAPIKey(ctx, api.NewAPIKey{Tenant: sandbox.Tenant, Scopes: []api.Scope{api.ScopeAudit}})
	require.NoError(t, err)
	_, err = admin.RevokeAPIKey(ctx, key.ID)
	require.NoError(t, err)
	_, err = lab.As(key.Secret).Verdict(ctx, saved)
	require.ErrorContains(t, err, "revoked")
	require.NoError(t, unix.Kill(worker, unix.SIGCONT))
	read(saved)
	require.Equal(t, pids, lab.Processes(coordinator))

	// One that hangs is replaced.
	require.NoError(t, unix.Kill(worker, unix.SIGSTOP))
	require.Eventually(t, goneOrIn("T", worker), patience, tick) // Until one thread has taken the signal, the others still serve.
	read(saved)
	require.True(t, ended(worker)())

	// So is one that runs out of memory.
	checkAfter(func() {
		read(saved)
		worker = lab.Processes(coordinator)[1]
		require.NoError(t, unix.Prlimit(worker, unix.RLIMIT_DATA, &unix.Rlimit{Cur: 1 << 20, Max: 1 << 20}, nil))
		go tenant.PutRegion(ctx, "large", make([]byte, 16<<20), api.RegionOptions{}) //nolint:errcheck // it only has to take memory
		require.Eventually(t, ended(worker), patience, tick)
	})
	read(saved)
	pids = lab.Processes(coordinator)
	require.Equal(t, parent, pids[0])

	lab.Injure(scenario.Kill, coordinator)
	require.Eventually(t, ended(pids[1]), patience, tick)
}
