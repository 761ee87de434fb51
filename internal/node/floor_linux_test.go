package node_test

import (
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cli/install"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/node"
	"regioncheck/internal/pki/identity"
)

// An unfinished cluster has the folders of cluster version 2. Its running nodes are played by the test.
type unfinished struct {
	*install.Installation
	t    *testing.T
	host string
}

func newUnfinished(t *testing.T) unfinished {
	t.Helper()
	host := (&cluster{t: t, subnet: newSubnet()}).host()
	nodes := []api.NodeSpec{
		{Name: "l1", Role: "ledger", Address: host + ":17400"},
		{Name: "l2", Role: "ledger", Address: host + ":17410"},
		{Name: "l3", Role: "ledger", Address: host + ":17420"},
		{Name: "c1", Role: "coordinator", Address: host + ":17443", NodeAddress: host + ":17401"},
		{Name: "v1", Role: "verifier", Address: host + ":17402", Metro: "A", Position: api.Point{Lat: 10, Lon: 10}, ErrorKm: 10},
	}
	in, err := install.Init(t.TempDir(), install.Plan{Lab: true, Nodes: nodes})
	require.NoError(t, err)
	for _, spec := range nodes {
		putBelowFloor(t, in.Credentials(spec.Name))
	}
	return unfinished{in, t, host}
}

func putBelowFloor(t *testing.T, folder string) {
	t.Helper()
	_, state, err := credentials.Load(folder)
	require.NoError(t, err)
	state.Version, state.Cluster.Version = version.V3, version.V3
	require.NoError(t, state.Save(folder))
}

// playCoordinator answers check-ins at cluster version 2, once it has failed so many.
func (u unfinished) playCoordinator(failures int32) {
	listener, err := u.identity("c1").Listen(u.host+":17443", identity.Verifier)
	require.NoError(u.t, err)
	var calls atomic.Int32
	coordinator := &http.Server{ReadHeaderTimeout: patience, Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if calls.Add(1) <= failures {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		assert.NoError(u.t, json.NewEncoder(w).Encode(enrol.News{Cluster: enrol.Cluster{Version: version.V3}}))
	})}
	go func() { _ = coordinator.Serve(listener) }()
	u.t.Cleanup(func() { _ = coordinator.Close() })
}

func (u unfinished) identity(name string) *identity.Identity {
	id, _, err := credentials.Load(u.Credentials(name))
	require.NoError(u.t, err)
	return id
}

// playReplica greets each caller with those bytes, and fails the test if it is sent anything.
func (u unfinished) playReplica(name, port string, greeting []byte) {
	listener, err := u.identity(name).Listen(u.host+port, identity.Ledger, identity.Coordinator)
	require.NoError(u.t, err)
	done := make(chan struct{})
	u.t.Cleanup(func() {
		_ = listener.Close()
		<-done
	})
	go func() {
		defer close(done)
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_, _ = conn.Write(greeting)
			sent, _ := io.ReadAll(conn)
			assert.Empty(u.t, sent)
			_ = conn.Close()
		}
	}()
}

// run runs a node for at most that long, and reports whether it wrote any data.
func (u unfinished) run(ctx context.Context, name string, most time.Duration) (wrote bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, most)
	defer cancel()
	data := filepath.Join(u.t.TempDir(), "data")
	err := node.Run(ctx, node.Config{Credentials: u.Credentials(name), Data: data, Log: slog.New(slog.NewTextHandler(u.t.Output(), nil))})
	_, missing := os.Stat(data)
	return missing == nil, err
}

func TestNoNodeJoinsAClusterWhoseUpgradeIsUnfinished(t *testing.T) {
	t.Parallel()
	u := newUnfinished(t)
	u.playReplica("l1", ":17400", append([]byte{byte(version.V3 + 5)}, make([]byte, 15)...))
	u.playCoordinator(0)

	const step = "first install release 0.8.0 on every node, and run `regioncheck upgrade finish`"
	for _, name := range []string{"l2", "c1", "v1"} {
		wrote, err := u.run(t.Context(), name, patience)
		require.ErrorContains(t, err, step, name)
		require.False(t, wrote, name)
		require.Equal(t, version.V3, u.identity(name).Version.Active(), name)
	}
}

func TestAVerifierThatGotNoAnswerAtItsStartLeavesAnUnfinishedCluster(t *testing.T) {
	t.Parallel()
	u := newUnfinished(t)
	u.playCoordinator(1)
	_, err := u.run(t.Context(), "v1", patience)
	require.ErrorContains(t, err, "upgrade finish")
	require.Equal(t, version.V3, u.identity("v1").Version.Active())
}

// Its coordinator answers no check-in until it has heard the verifiers.
func TestAStoppedClusterFromBelowTheFloorStartsWithItsVerifiers(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		t.Helper()
		c := start(t, 1, 1, 4)
		c.confirm()
		names := []string{"v1", "v2", "v3", "v4", "c1", "l1"}
		for _, name := range names {
			c.stop(name)
			putBelowFloor(t, c.Credentials(name))
		}
		for _, name := range names {
			c.run(name)
		}
		c.awaitHealth()
		c.confirm()
	})
}

func TestACommandSendsNothingToAClusterWhoseUpgradeIsUnfinished(t *testing.T) {
	t.Parallel()
	u := newUnfinished(t)
	u.playReplica("l1", ":17400", append([]byte{byte(version.V3 + 5)}, make([]byte, 15)...))
	link := rpc.NewLink(u.identity("l2"), u.host+":17400", func(string, *rpc.Announcement) {})
	defer link.Close()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.ErrorContains(t, link.Err(), "upgrade finish")
	}, patience, 10*time.Millisecond)
}

// The tests in released show that a stopped ledger is raised.
func TestSilentReplicasAreNotTakenForAStoppedLedger(t *testing.T) {
	t.Parallel()
	u := newUnfinished(t)
	u.playReplica("l1", ":17400", nil)
	u.playReplica("l3", ":17420", nil)
	wrote, err := u.run(t.Context(), "l2", 4*time.Second)
	require.NoError(t, err)
	require.False(t, wrote)
}
