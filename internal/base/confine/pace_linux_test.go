package confine

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestTheQuotaIsTheLeastAboveTheProcess(t *testing.T) {
	for name, c := range map[string]struct {
		memberships string
		files       map[string]string
		cores       float64
	}{
		"none":          {"0::/a\n", map[string]string{"a/cpu.max": "max 100000\n"}, 0},
		"a pod's":       {"0::/pod/a\n", map[string]string{"pod/cpu.max": "50000 100000\n", "pod/a/cpu.max": "200000 100000\n"}, 0.5},
		"another group": {"0::/a\n", map[string]string{"b/cpu.max": "50000 100000\n"}, 0},
		"version 1, as the top": {
			"3:cpuset:/\n2:cpu,cpuacct:/docker/a\n", map[string]string{"cpu/cpu.cfs_quota_us": "150000\n", "cpu/cpu.cfs_period_us": "100000\n"}, 1.5,
		},
		"version 1, none": {"1:cpu:/\n", map[string]string{"cpu/cpu.cfs_quota_us": "-1\n", "cpu/cpu.cfs_period_us": "100000\n"}, 0},
	} {
		mount := t.TempDir()
		for file, content := range c.files {
			require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(mount, file)), 0o700))
			require.NoError(t, os.WriteFile(filepath.Join(mount, file), []byte(content), 0o600))
		}
		assert.InDelta(t, c.cores, quotaIn(mount, c.memberships), 1e-9, name)
	}
}

func TestAChildGetsWhatItsParentLeavesAndNeverNothing(t *testing.T) {
	const cores, ticks = 0.5, 2500
	for parent, want := range map[float64]float64{0: 0.6, 0.2: 0.4, 0.9: 0.1} {
		var left allowance
		var used, all time.Duration
		for range ticks { // A child that was idle has saved nothing up.
			left.allows(cores, tick, 0, 0)
		}
		for range ticks {
			runs := left.allows(cores, tick, time.Duration(parent*cores*float64(tick)), used)
			if used = 0; runs {
				used = 2 * tick
			}
			all += used
		}
		assert.InDelta(t, want, all.Seconds()/(cores*ticks*tick.Seconds()), 0.01, "beside a parent that uses %v", parent)
	}
}

// A coordinator that is paused by itself cannot hold its worker back, and kills one that is then silent for 10 s.
func TestAChildThatRanWhileItsParentWasPausedIsNotStoppedForLong(t *testing.T) {
	var left allowance
	runs := left.allows(1, time.Minute, 0, time.Minute)
	assert.False(t, runs)
	for stopped := time.Duration(0); !runs; stopped += tick {
		require.Less(t, stopped, time.Second)
		runs = left.allows(1, tick, tick, 0)
	}
}

func TestAChildsBusyChildIsPausedAndThenLetGo(t *testing.T) {
	child := exec.CommandContext(t.Context(), "sh", "-c", "while :; do :; done & echo $!; wait")
	output, err := child.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, child.Start())
	line, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	busy, err := strconv.Atoi(strings.TrimSpace(line))
	require.NoError(t, err)
	defer func() { _, _ = unix.Kill(busy, unix.SIGKILL), child.Wait() }()
	paused := func() bool {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", busy))
		return strings.Contains(string(status), "T (stopped)")
	}

	ctx, stop := context.WithCancel(t.Context())
	var pacing sync.WaitGroup
	pacing.Go(func() { pace(ctx, child.Process.Pid, func() float64 { return 1e-6 }) })
	assert.Eventually(t, paused, 20*time.Second, time.Millisecond)
	require.NoError(t, unix.Kill(busy, unix.SIGCONT))
	assert.Eventually(t, paused, 20*time.Second, time.Millisecond, "after a shell's fg")
	stop()
	pacing.Wait()
	assert.False(t, paused())
}
