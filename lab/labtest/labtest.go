// Package labtest starts a small real cluster for an end-to-end test, and stops it when the test ends.
//
//	lab := labtest.Start(t, sandbox.Config{})
//	verdict := lab.Check(labtest.Denver).Verdict
//	out, err := lab.Command(lab.EnvAt(labtest.Denver), "check", "US-CO").Output()
package labtest

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/client"
	"regioncheck/client/operator"
	"regioncheck/internal/geo"
	"regioncheck/lab/check/history"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/load"
)

const (
	// Slow is how much a test's map is slowed unless it says otherwise. A millisecond of the scheduler's delay then
	// costs 10 km and not 100.
	Slow      = 10
	startWait = 2 * time.Minute
)

// Denver is deep inside the region US-CO, and Cheyenne 15 km outside it.
var (
	Denver   = geo.Point{Lat: 39.7392, Lon: -104.9903}
	Cheyenne = geo.Point{Lat: 41.1400, Lon: -104.8202}
)

// Lab is a sandbox that belongs to one test.
type Lab struct {
	*sandbox.Sandbox
	// Dir holds logs/NODE.log, nodes/NODE/credentials and nodes/NODE/data.
	Dir string
	tb  testing.TB
}

// Start returns a cluster that is ready for checks. The test fails if a node dies unasked, and a test that fails
// shows the ends of the nodes' logs.
func Start(tb testing.TB, config sandbox.Config) *Lab {
	tb.Helper()
	program := Program(tb, "regioncheck")
	config.Slow = cmp.Or(config.Slow, Slow)
	l := &Lab{Dir: tb.TempDir(), tb: tb}
	tb.Cleanup(func() { ShowLogsOnFailure(tb, filepath.Join(l.Dir, "logs")) })
	ctx, cancel := context.WithTimeout(tb.Context(), startWait)
	defer cancel()
	var err error
	l.Sandbox, err = sandbox.Start(ctx, program, l.Dir, config)
	require.NoError(tb, err)
	tb.Cleanup(func() { assert.NoError(tb, l.Close()) })
	return l
}

// ShowLogsOnFailure adds the end of each log in a folder to the output of a test that has failed.
func ShowLogsOnFailure(tb testing.TB, dir string) {
	tb.Helper()
	if !tb.Failed() {
		return
	}
	logs, _ := os.ReadDir(dir)
	for _, entry := range logs {
		log, _ := os.ReadFile(filepath.Join(dir, entry.Name()))
		tb.Logf("%s ends:\n%s", entry.Name(), log[max(0, len(log)-2000):])
	}
}

// As returns a client that uses an API key, such as l.AdminKey or one of l.APIKeys.
func (l *Lab) As(apiKey string) *client.Client {
	l.tb.Helper()
	c, err := l.Client(apiKey)
	require.NoError(l.tb, err)
	l.tb.Cleanup(c.Close)
	return c
}

// Admin returns a client that uses the admin key.
func (l *Lab) Admin() *operator.Client { return operator.For(l.As(l.AdminKey)) }

// Honest is an honest, hinted check of US-CO for sandbox.Tenant.
func Honest(at geo.Point) load.Prover {
	return load.Prover{Tenant: sandbox.Tenant, Region: "US-CO", Subject: rand.Text(), Kind: history.Honest, Position: at, Hint: true}
}

// Try plays a check once. It returns an error if that gets no verdict.
func (l *Lab) Try(prover load.Prover) (load.Result, error) {
	result, err := l.Provers.One(l.tb.Context(), prover)
	if err == nil && result.Verdict == nil {
		err = fmt.Errorf("no verdict, and the answers were %+v", result.Check.Answers)
	}
	return result, err
}

// Play is a Settled check that must get a verdict.
func (l *Lab) Play(prover load.Prover) (result load.Result) {
	l.tb.Helper()
	require.NoError(l.tb, l.Settled(func() (err error) {
		result, err = l.Try(prover)
		if result.Check.Challenge != "" {
			require.NoError(l.tb, err, "a stall excuses only a refused ask")
		}
		return err
	}))
	return result
}

// Check plays an Honest check.
func (l *Lab) Check(at geo.Point) load.Result {
	l.tb.Helper()
	return l.Play(Honest(at))
}

// Env returns the variables that point the regioncheck command straight at the cluster, with an API key.
func (l *Lab) Env(apiKey string) []string { return sandbox.Env(l.URLs, l.CAFile, apiKey) }

// EnvAt is Env for sandbox.Tenant by way of a new relay, so that the command's checks are made from a position.
func (l *Lab) EnvAt(at geo.Point) []string {
	l.tb.Helper()
	r, err := l.Relay(at)
	require.NoError(l.tb, err)
	l.tb.Cleanup(r.Close)
	caFile := filepath.Join(l.tb.TempDir(), "ca.pem")
	require.NoError(l.tb, os.WriteFile(caFile, r.CA(), 0o600))
	return sandbox.Env(r.URLs(), caFile, l.APIKeys[sandbox.Tenant])
}

// Command returns a regioncheck command with those variables. It is killed when the test ends.
func (l *Lab) Command(env []string, args ...string) *exec.Cmd {
	l.tb.Helper()
	cmd := exec.CommandContext(l.tb.Context(), Program(l.tb, "regioncheck"), args...)
	cmd.Env = append(os.Environ(), env...)
	return cmd
}
