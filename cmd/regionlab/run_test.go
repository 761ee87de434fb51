package main

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/lab/check/history"
	"regioncheck/lab/cluster"
	"regioncheck/lab/labtest"
)

var slowed = fmt.Sprint("--slow=", labtest.Slow)

func regionlab(t *testing.T, args ...string) *exec.Cmd {
	t.Helper()
	return exec.CommandContext(t.Context(), labtest.Program(t, "regionlab"), args...)
}

// results returns a folder for a run, whose logs are shown if the test fails.
func results(t *testing.T) string {
	t.Helper()
	out := t.TempDir()
	t.Cleanup(func() { labtest.ShowLogsOnFailure(t, filepath.Join(out, "logs")) })
	return out
}

func succeed(t *testing.T, cmd *exec.Cmd) string {
	t.Helper()
	out, err := cmd.CombinedOutput()
	t.Logf("%v:\n%s", cmd, out)
	require.NoError(t, err)
	return string(out)
}

func readLines[T any](t *testing.T, dir, name string) []T {
	t.Helper()
	text, err := os.ReadFile(filepath.Join(dir, name))
	require.NoError(t, err)
	var items []T
	for line := range bytes.Lines(text) {
		var item T
		require.NoError(t, json.Unmarshal(line, &item))
		items = append(items, item)
	}
	return items
}

func writeFile(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// confirmedShare is that of the provable honest checks that were due from a time on.
func confirmedShare(checks []history.Check, fromMs float64) float64 {
	var provable, confirmed float64
	for _, c := range checks {
		if c.Kind == history.Honest && c.Provable && c.StartMs >= fromMs {
			provable++
			if v := c.Verdict(); v != nil && v.Outcome == history.Confirmed {
				confirmed++
			}
		}
	}
	return confirmed / provable
}

// shareApartFromStalls is a run's confirmedShare without the checks that got retry-later or INCONCLUSIVE while the machine
// stalled, which is what the service promises then.
func shareApartFromStalls(t *testing.T, dir string, stalls []labtest.Stall, fromMs float64) float64 {
	t.Helper()
	// A coordinator needs a moment after a stall to hear its verifiers again.
	const settling = 100 * time.Millisecond
	checks := readLines[history.Check](t, dir, "history.jsonl")
	ofAll := confirmedShare(checks, fromMs)
	require.GreaterOrEqual(t, ofAll, 0.5, "too few checks are left to judge by, after the stalls %v", stalls)
	start := startOfLoad(checks, readLines[api.Verdict](t, dir, "audit.jsonl"))
	left := slices.DeleteFunc(checks, func(c history.Check) bool {
		last := cmp.Or(c.Verdict(), &c.Answers[len(c.Answers)-1])
		return (last.Outcome == history.RetryLater || last.Outcome == history.Inconclusive) && slices.ContainsFunc(stalls, func(s labtest.Stall) bool {
			return history.Ms(s.From.Sub(start)) <= last.GotMs && c.StartMs <= history.Ms(s.To.Add(settling).Sub(start))
		})
	})
	share := confirmedShare(left, fromMs)
	t.Logf("confirmed: %.3f of all, and %.3f apart from %d stalls of a core", ofAll, share, len(stalls))
	return share
}

// startOfLoad is what a history's times count from, going by the verdict that came soonest after its save.
func startOfLoad(checks []history.Check, audit []api.Verdict) (start time.Time) {
	savedAt := map[string]time.Time{}
	for _, v := range audit {
		savedAt[v.Challenge] = v.SavedAt
	}
	for _, c := range checks {
		if v := c.Verdict(); v != nil {
			if at := savedAt[c.Challenge].Add(-time.Duration(v.GotMs) * time.Millisecond); at.After(start) {
				start = at
			}
		}
	}
	return start
}

func faultsDone(t *testing.T, dir string) []string {
	t.Helper()
	var done []string
	for _, f := range readLines[history.Fault](t, dir, "faults.jsonl") {
		done = append(done, f.Do+" "+strings.TrimRight(f.Node, "-0123456789"))
	}
	return done
}

func TestSmoke(t *testing.T) {
	out := results(t)
	run := regionlab(t, "run", "../../scenarios/smoke.json", slowed, "--out", out, "--profile", "--metrics")
	var summary string
	stalls := labtest.StallsDuring(t, func() { summary = succeed(t, run) })
	assert.Regexp(t, `\nRESULT ok .* cheaters_confirmed=0 .*\n$`, summary)

	checks := readLines[history.Check](t, out, "history.jsonl")
	assert.InDelta(t, 2000, len(checks), 200)
	assert.GreaterOrEqual(t, shareApartFromStalls(t, out, stalls, 0), 0.9)
	audit := readLines[api.Verdict](t, out, "audit.jsonl")
	require.Greater(t, len(audit), len(checks)*8/10)
	assert.NotEmpty(t, audit[0].Token)
	assert.NotEmpty(t, readLines[api.JWKS](t, out, "keys.json")[0].Keys)
	for _, name := range []string{"report.json", "inflation.svg", "logs/den-1.log", "profiles/coordinator.pprof", "profiles/lab.pprof", "metrics/replica-1.txt.gz"} {
		assert.FileExists(t, filepath.Join(out, name))
	}
}

func TestShortFaults(t *testing.T) {
	out := results(t)
	run := regionlab(t, "run", "short-faults", slowed, "--out", out)
	stalls := labtest.StallsDuring(t, func() { succeed(t, run) })
	assert.Subset(t, faultsDone(t, out), []string{
		"wipe replica", "cut replica", "rewind replica", "kill coordinator", "cut coordinator", "pause cpr", "cut slc",
	})
	assert.GreaterOrEqual(t, shareApartFromStalls(t, out, stalls, 14_000), 0.9, "service did not return")
}

// playOnHosts plays a scenario on loopback hosts with those roles, and returns the folder of its results.
func playOnHosts(t *testing.T, scenario string, roles ...string) string {
	t.Helper()
	block, err := cluster.ClaimBlock(nil)
	require.NoError(t, err)
	defer block.Release()
	var hosts strings.Builder
	for i, role := range roles {
		fmt.Fprintln(&hosts, block.Host(i), role)
	}
	parts, out := t.TempDir(), results(t)
	succeed(t, regionlab(t, "split", writeFile(t, scenario), slowed, "--hosts", writeFile(t, hosts.String()), "--port", "9000", "--out", parts))

	part := func(i int, out string) *exec.Cmd {
		return regionlab(t, "part", filepath.Join(parts, block.Host(i)+".json"), "--out", out)
	}
	var followers []*exec.Cmd
	for i := 1; i < len(roles); i++ {
		follower := part(i, results(t))
		follower.Stderr = t.Output()
		require.NoError(t, follower.Start())
		followers = append(followers, follower)
	}
	assert.Contains(t, succeed(t, part(0, out)), fmt.Sprint("Hosts: ", len(roles)))
	for _, follower := range followers {
		assert.NoError(t, follower.Wait())
	}
	return out
}

// The zone is in Dublin, 5,700 km from the backend and over 6,800 km from each verifier.
func TestAZoneOnTheMapOnSeveralHosts(t *testing.T) {
	out := playOnHosts(t, `{"seconds": 2, "coordinators": 1, "replicas": 1, "verifiers": ["den-1", "slc-1", "abq-1", "cpr-1", "ict-1"],
		"zones": [{"name": "dublin", "at": [53.35, -6.26]}],
		"load": [{"tenant": "northline", "backend": [39.96, -83], "rate": [[0, 30]], "regions": {"US-CO": 1}, "resubmit": 0}]}`,
		"load", "coordinator,replica", "verifier", "verifier")
	checks := readLines[history.Check](t, out, "history.jsonl")
	require.Positive(t, confirmedShare(checks, 0))
	for _, c := range checks {
		if v := c.Verdict(); v != nil && v.Outcome == history.Confirmed {
			assert.Greater(t, c.IssuedMs-c.StartMs, 56.0, "an ask goes there and back")
			assert.Greater(t, v.GotMs-v.SentMs, 56.0+68, "a submission also waits for a call to its verifiers")
		}
	}
}

func TestSeveralHosts(t *testing.T) {
	out := playOnHosts(t, `{"seconds": 5, "verifiers": ["den-1", "slc-1", "abq-1", "cpr-1", "ict-1"],
		"load": [{"tenant": "northline", "rate": [[0, 100]], "regions": {"US-CO": 1}, "resubmit": 0.2, "cheaters": {"delay": 0.1}}],
		"faults": [{"at": 1, "do": "cut", "who": "cpr-1", "for": 1}, {"at": 2, "do": "cut", "who": "replica:leader", "for": 1.5},
			{"at": 3, "do": "kill", "who": "coordinator:any", "for": 0.5}]}`,
		"load", "load,coordinator", "replica", "replica", "replica", "verifier cpr-1", "verifier,coordinator")
	checks := readLines[history.Check](t, out, "history.jsonl")
	assert.InDelta(t, 500, len(checks), 100)
	assert.True(t, slices.ContainsFunc(checks, func(c history.Check) bool {
		return len(c.Links) == 5 && c.Verdict() != nil && c.Verdict().Outcome == "CONFIRMED"
	}), "no check was confirmed by the verifiers of both hosts")
	assert.ElementsMatch(t, []string{"cut cpr", "cut replica", "kill coordinator"}, faultsDone(t, out))
}

func TestARunWithChoresIsCheckedAsItGoes(t *testing.T) {
	scenario := writeFile(t, `{"seconds": 6, "coordinators": 1, "replicas": 1, "verifiers": ["den-1", "slc-1", "abq-1", "cpr-1", "ict-1"],
		"chores": {"tenant": "book-1", "erase_every": 1},
		"load": [{"tenant": "book", "tenants": 10, "rate": [[0, 60]], "regions": {"US-CO": 1}, "cheaters": {"outside": 0.5}}]}`)
	summary := succeed(t, regionlab(t, "run", scenario, slowed, "--out", results(t)))
	assert.Contains(t, summary, "tenants that fared worst")
	assert.Contains(t, summary, "verdicts not yet read from the feed")
	assert.Regexp(t, `erasures so far[ 0]+[1-9]`, summary)
}

func TestARegulatorFollowsEveryTenantThroughAFault(t *testing.T) {
	scenario := writeFile(t, `{"seconds": 3, "coordinators": 2, "replicas": 1, "verifiers": ["den-1", "slc-1", "abq-1", "cpr-1", "ict-1"],
		"regulator": "US-CO", "faults": [{"at": 1, "do": "kill", "who": "coordinator:1", "for": 1}],
		"load": [{"tenant": "book", "tenants": 3, "rate": [[0, 60]], "regions": {"US-CO": 3, "US-AZ": 1}}]}`)
	assert.Contains(t, succeed(t, regionlab(t, "run", scenario, slowed, "--out", results(t))), "until the regulator read it")
}

func TestExitCodes(t *testing.T) {
	const colorado = `"seconds": 1.5, "coordinators": 1, "replicas": 1, "verifiers": ["den-1", "slc-1", "abq-1", "cpr-1", "ict-1"],
		"load": [{"tenant": "t", "rate": [[0, 0], [1, 0], [1.5, 80]], "regions": {"US-CO": 1}}]`
	// Nobody on home broadband can be placed inside a state, and nobody at all while its only verifier is dead.
	unprovable := writeFile(t, `{"map": "broadband", `+colorado+`}`)
	unconfirmed := writeFile(t, `{"faults": [{"at": 0, "do": "kill", "who": "den-1"}], `+colorado+`}`)
	for _, test := range []struct {
		args []string
		code int
		says string
	}{
		{[]string{unprovable}, 0, "All four promises held"},
		{[]string{unconfirmed}, 1, "nobody_confirmed"},
		{[]string{writeFile(t, `{"secs": 1}`)}, 2, `"secs"`},
		{[]string{"smoke", "--scale", "0"}, 2, "scale must be above 0"},
		{[]string{"smoke", "--map", "moon"}, 2, "moon"},
		{[]string{"smoke", "--program", "false"}, 2, "false init: exit status 1"},
	} {
		cmd := regionlab(t, append([]string{"run", "--out", t.TempDir()}, test.args...)...)
		out, _ := cmd.CombinedOutput()
		assert.Equal(t, test.code, cmd.ProcessState.ExitCode())
		assert.Contains(t, string(out), test.says)
	}
}
