package released_test

import (
	"bytes"
	"context"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/cli"
	"regioncheck/internal/node"
	"regioncheck/internal/pki/identity"
)

const (
	patience = time.Minute
	tick     = 50 * time.Millisecond

	coordinatorHost = "127.0.77.11"
	firstRelease    = "0.1.1"
)

// A cluster is a private copy of what a release stored.
type cluster struct {
	t       *testing.T
	dir     string
	release string
	// window and archive are the replicas'.
	window, archive string
	stops           []func()
}

// forEachRelease runs test on a copy of each release's folder.
func forEachRelease(t *testing.T, test func(*cluster)) {
	t.Helper()
	t.Parallel()
	run := simtest.RunApart
	if os.Getenv("TEST_ARCHIVE") != "" { // That server is on this network.
		run = func(t *testing.T, name string, test func(*testing.T)) { t.Helper(); t.Run(name, test) }
	}
	found, err := filepath.Glob("testdata/*/export.jsonl")
	require.NoError(t, err)
	require.NotEmpty(t, found)
	for _, export := range found {
		release := filepath.Base(filepath.Dir(export))
		run(t, release, func(t *testing.T) {
			t.Helper()
			c := &cluster{t: t, dir: t.TempDir(), release: release}
			require.NoError(t, os.CopyFS(c.dir, os.DirFS(filepath.Dir(export))))
			require.NoError(t, filepath.WalkDir(c.dir, func(path string, _ fs.DirEntry, _ error) error { return os.Chmod(path, 0o700) }))
			test(c)
		})
	}
}

func (c *cluster) path(parts ...string) string { return filepath.Join(c.dir, filepath.Join(parts...)) }

func (c *cluster) credentials(name string) string { return c.path("cluster/nodes", name) }

func (c *cluster) read(name string) string {
	content, err := os.ReadFile(c.path(name))
	require.NoError(c.t, err)
	return strings.TrimSpace(string(content))
}

// awaitAddresses has tests that share a network take turns at the addresses, which are in the stored log.
func (c *cluster) awaitAddresses() {
	require.Eventually(c.t, func() bool {
		turn, err := net.Listen("tcp", "127.0.77.1:17399")
		if err == nil {
			c.t.Cleanup(func() { _ = turn.Close() })
		}
		return err == nil
	}, 5*patience, tick)
}

// prepare makes the cluster ready to run. The stored certificates expire, so each node gets one from a new authority.
// As in a rotation it still trusts the old one, which its stored marks name.
func (c *cluster) prepare() {
	c.awaitAddresses()
	authority, err := identity.NewAuthority()
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(c.path("cluster/ca.pem"), identity.EncodeCertificates(authority.Certificate), 0o600))
	for name, role := range map[string]identity.Role{"l1": identity.Ledger, "l2": identity.Ledger, "l3": identity.Ledger, "c1": identity.Coordinator} {
		id, err := authority.NewIdentity(role, name, []string{coordinatorHost})
		require.NoError(c.t, err)
		stored, err := identity.Load(c.credentials(name))
		require.NoError(c.t, err)
		require.NoError(c.t, id.Save(c.credentials(name)))
		require.NoError(c.t, id.Trust(c.credentials(name), append(id.Trusted(), stored.Trusted()...)))
	}
}

func (c *cluster) start(names ...string) {
	for _, name := range names {
		ctx, cancel := context.WithCancel(context.Background())
		config := node.Config{Credentials: c.credentials(name), Data: c.path("data", name), Log: slog.New(slog.NewTextHandler(c.t.Output(), nil))}
		config.WithoutWitness = true // The stored verifiers are not run.
		config.Window, config.Archive = c.window, c.archive
		result := make(chan error, 1)
		go func() { result <- node.Run(ctx, config) }()
		stop := sync.OnceFunc(func() {
			cancel()
			assert.NoError(c.t, <-result, name)
		})
		c.stops = append(c.stops, stop)
		c.t.Cleanup(stop)
	}
}

// stop stops every node, the last first.
func (c *cluster) stop() {
	for _, stop := range slices.Backward(c.stops) {
		stop()
	}
}

// command runs regioncheck as the operator.
func (c *cluster) command(args ...string) (code int, stdout, stderr string) {
	var out, errs bytes.Buffer
	args = append(args, "--json", "--url", "https://"+coordinatorHost+":17443", "--ca", c.path("cluster/ca.pem"), "--api-key-file", c.path("cluster/admin.key"))
	code = cli.Run(c.t.Context(), args, nil, &out, &errs)
	return code, out.String(), errs.String()
}

func (c *cluster) must(args ...string) string {
	c.t.Helper()
	code, stdout, stderr := c.command(args...)
	require.Zero(c.t, code, "%v: %s%s", args, stdout, stderr)
	return stdout
}

func (c *cluster) await(args ...string) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		code, stdout, stderr := c.command(args...)
		assert.Zero(t, code, "%v: %s%s", args, stdout, stderr)
	}, patience, tick)
}
