package main

import (
	"bufio"
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/coordinator/roster"
)

// stay starts the demo outside the checkout, and returns all that it prints and the folder that it works in.
func stay(t *testing.T) (demo *exec.Cmd, printed, dir string) {
	t.Helper()
	demo, dir = regionlab(t, "demo", "--stay", slowed), t.TempDir()
	demo.Dir, demo.Env, demo.Stderr = dir, append(os.Environ(), "TMPDIR="+dir), t.Output()
	stdout, err := demo.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, demo.Start())
	var text strings.Builder
	for lines := bufio.NewScanner(stdout); !strings.HasSuffix(text.String(), "regioncheck status\n") && lines.Scan(); {
		text.WriteString(lines.Text() + "\n")
	}
	t.Log(text.String())
	return demo, text.String(), dir
}

// nodesIn counts the processes whose command line names a folder.
func nodesIn(dir string) (n int) {
	commands, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range commands {
		if command, _ := os.ReadFile(path); bytes.Contains(command, []byte(dir)) {
			n++
		}
	}
	return n
}

// stalled matches a coordinator's answer to its own stall, and a verdict that lacks a stalled verifier's report and is no pass.
var stalled = regexp.MustCompile(roster.ErrGracePeriod.Error() + `|INCONCLUSIVE in (?s:.*)\n[a-z]{3}-1 .*\b(paused|down)\b`)

// paste runs each indented line, and returns what they print and their exit codes.
func paste(t *testing.T, text string) string {
	t.Helper()
	const mostTries = 10
	var exports, printed strings.Builder
	_, noCurl := exec.LookPath("curl")
	for line := range strings.Lines(text) {
		if !strings.HasPrefix(line, "  ") || noCurl != nil && strings.Contains(line, "curl ") {
			continue
		}
		run := func() string {
			return succeed(t, exec.CommandContext(t.Context(), "sh", "-c", exports.String()+line+`echo " exit $?"`))
		}
		out := run()
		for try := 1; try < mostTries && stalled.MatchString(out); try++ {
			time.Sleep(time.Second)
			out = run()
		}
		printed.WriteString(out)
		if strings.HasPrefix(line, "  export ") {
			exports.WriteString(line)
		}
	}
	return printed.String()
}

func TestDemoAndItsCommands(t *testing.T) {
	demo, printed, dir := stay(t)
	assert.Regexp(t, `alice .* CONFIRMED .*\nbob .* INCONCLUSIVE +near_border +\d+ km of `, printed)
	assert.Contains(t, printed, "The same signed token: true")

	_, commands, _ := strings.Cut(printed, "In another terminal:")
	pasted := paste(t, commands)
	assert.Contains(t, pasted, "CONFIRMED in US-CO")
	assert.Equal(t, 1, strings.Count(pasted, " exit 3\n"), "only the check from Cheyenne says no")
	assert.NotRegexp(t, ` exit [^03]|"code":`, pasted)

	require.NoError(t, demo.Process.Signal(os.Interrupt))
	require.NoError(t, demo.Wait())
	assert.Zero(t, nodesIn(dir))
	left, err := os.ReadDir(dir)
	require.NoError(t, err)
	assert.Empty(t, left)
}

func TestNodesDieWithTheLab(t *testing.T) {
	demo, _, dir := stay(t)
	require.Equal(t, 10, nodesIn(dir))
	require.NoError(t, demo.Process.Kill())
	require.Error(t, demo.Wait())
	assert.Eventually(t, func() bool { return nodesIn(dir) == 0 }, time.Minute, 20*time.Millisecond)
}
