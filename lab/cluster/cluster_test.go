package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/lab/run/scenario"
	"regioncheck/lab/world"
)

// newCluster returns a cluster of two verifiers, a coordinator and a replica, whose program only sleeps.
func newCluster(t *testing.T, config Config, cuts ...scenario.Role) *Cluster {
	t.Helper()
	config.Dir, config.Layout = t.TempDir(), claimedLayout(t)
	config.Logs = config.Dir
	for _, role := range cuts {
		config.Layout.AllowCuts(role)
	}
	c, err := New(config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = c.Stop() })
	for _, m := range c.members {
		m.argv = []string{"sleep", "600"}
		require.NoError(t, m.start())
	}
	return c
}

func claimedLayout(t *testing.T) Layout {
	t.Helper()
	layout := NewLayout([]world.Verifier{{ID: "den-1"}, {ID: "slc-1"}}, 1, 1)
	block, err := ClaimBlock(layout)
	require.NoError(t, err)
	t.Cleanup(block.Release)
	return layout
}

// status returns a field of the node's /proc status, or "gone".
func status(t *testing.T, m *member, field string) string {
	t.Helper()
	if m.process == nil {
		return "gone"
	}
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", m.process.cmd.Process.Pid))
	require.NoError(t, err)
	_, rest, _ := strings.Cut(string(text), field+":")
	return strings.Fields(rest)[0]
}

func TestOverlappingFaultsEachHold(t *testing.T) {
	c := newCluster(t, Config{})
	m := c.member("replica-1")
	assert.True(t, c.Injure(scenario.Pause, m.Name))
	assert.Equal(t, "T", status(t, m, "State"))
	c.Injure(scenario.Kill, m.Name)
	c.Injure(scenario.Kill, m.Name)
	require.NoError(t, c.Heal(scenario.Kill, m.Name))
	assert.Equal(t, "gone", status(t, m, "State"))
	require.NoError(t, c.Heal(scenario.Kill, m.Name))
	assert.Equal(t, "T", status(t, m, "State"))
	require.NoError(t, c.Heal(scenario.Pause, m.Name))
	assert.Contains(t, []string{"R", "S", "D"}, status(t, m, "State"))
	assert.NoError(t, c.Failures())
}

func TestWhatEachFaultLeavesOnDisk(t *testing.T) {
	old, recent := Files{"db/log": []byte("old")}, Files{"db/log": []byte("recent"), "more": []byte("recent")}
	for action, want := range map[scenario.Action]Files{scenario.Kill: recent, scenario.Wipe: {}, scenario.Rewind: old} {
		c := newCluster(t, Config{})
		m := c.member("replica-1")
		require.NoError(t, old.Write(m.credentialsDir()))
		require.NoError(t, old.Write(m.dataDir()))
		require.NoError(t, c.KeepData(scenario.Replica))
		require.NoError(t, recent.Write(m.dataDir()))
		c.Injure(action, m.Name)
		require.NoError(t, c.Heal(action, m.Name))
		got, err := ReadFiles(m.dataDir())
		require.NoError(t, err)
		assert.Equal(t, want, got, action)
		assert.FileExists(t, filepath.Join(m.credentialsDir(), "db/log"))
	}
}

func TestADeathIsRememberedPastARestart(t *testing.T) {
	c := newCluster(t, Config{})
	c.member("den-1").process.kill()
	c.Injure(scenario.Kill, "den-1")
	require.NoError(t, c.Heal(scenario.Kill, "den-1"))
	assert.ErrorContains(t, c.Failures(), "den-1 died unasked")
}

func TestVerifiersKeepToTheirCores(t *testing.T) {
	c := newCluster(t, Config{VerifierCPUs: 1})
	assert.Regexp(t, `^\d+$`, status(t, c.member("den-1"), "Cpus_allowed_list"))
	assert.Positive(t, c.Usage("den-1").CPU)
}

func TestCoordinatorsKeepToTheirCores(t *testing.T) {
	c := newCluster(t, Config{CoordinatorCPUs: 1})
	assert.Regexp(t, `^\d+$`, status(t, c.member("coordinator-1"), "Cpus_allowed_list"))
}

func TestFilesStayInTheirFolder(t *testing.T) {
	dir := t.TempDir()
	require.Error(t, Files{"../escaped": nil}.Write(filepath.Join(dir, "node")))
	assert.NoFileExists(t, filepath.Join(dir, "escaped"))
}

func TestASlowDiskHoldsUpEachSync(t *testing.T) {
	log, on := filepath.Join(t.TempDir(), "log"), new(disk)
	for slow := range int32(2) {
		on.slow.Store(slow)
		began := time.Now()
		p, err := startProcess([]string{"sh", "-c", `sync "$0" && sync --data "$0"`, log}, nil, log, nil, on)
		require.NoError(t, err)
		<-p.ended
		assert.True(t, p.cmd.ProcessState.Success())
		assert.GreaterOrEqual(t, time.Since(began), time.Duration(slow)*2*slowSync)
	}
}

func TestTheLabVouchesForItsHostIfTheProgramCanBeTold(t *testing.T) {
	for help, vouches := range map[string]bool{"--listen --vouch-for-host": true, "--listen": false} {
		program := filepath.Join(t.TempDir(), "regioncheck")
		require.NoError(t, os.WriteFile(program, []byte("#!/bin/sh\necho '"+help+"'\n"), 0o700))
		c, err := New(Config{Program: program, Logs: t.TempDir(), Layout: claimedLayout(t)})
		require.NoError(t, err)
		assert.Equal(t, vouches, slices.Contains(c.member("den-1").argv, "--vouch-for-host"))
		assert.NotContains(t, c.member("replica-1").argv, "--vouch-for-host")
		require.NoError(t, c.Stop())
	}
}
