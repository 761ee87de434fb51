package node_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cli/install"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/node"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/protocol/beat"
)

// A node of a later release is played by one that sends only its first frame.
func TestANodeThatIsTooOldStopsAndSaysWhy(t *testing.T) {
	t.Parallel()
	later := version.Newest + 1
	c := &cluster{t: t, subnet: newSubnet()}
	host := c.host()
	in, err := install.Init(t.TempDir(), install.Plan{Lab: true, Nodes: []api.NodeSpec{
		{Name: "l1", Role: "ledger", Address: host + ":17400"},
		{Name: "l2", Role: "ledger", Address: host + ":17410"},
		{Name: "c1", Role: "coordinator", Address: host + ":17443", NodeAddress: host + ":17401"},
		{Name: "v1", Role: "verifier", Address: host + ":17402", Metro: "A", Position: api.Point{Lat: 10, Lon: 10}, ErrorKm: 10},
	}})
	require.NoError(t, err)
	play := func(name, addr string, greet func(net.Conn)) {
		id, _, err := credentials.Load(in.Credentials(name))
		require.NoError(t, err)
		listener, err := id.Listen(addr, identity.Ledger, identity.Coordinator, identity.Verifier)
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				context.AfterFunc(t.Context(), func() { _ = conn.Close() })
				greet(conn)
			}
		}()
	}
	requireTooOld := func(name string) {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		err := node.Run(ctx, node.Config{Credentials: in.Credentials(name), Data: t.TempDir(), Log: slog.New(slog.NewTextHandler(t.Output(), nil))})
		require.ErrorContains(t, err, fmt.Sprintf("cluster version %d is active, and release %s supports only up to %d", later, version.Release, version.Newest), name)
	}

	play("l1", host+":17400", func(conn net.Conn) { _, _ = conn.Write(append([]byte{byte(later + 5)}, make([]byte, 15)...)) })
	requireTooOld("l2")
	requireTooOld("c1")
	play("c1", host+":17401", func(conn net.Conn) { _ = beat.Write(conn, beat.Call{Version: later}) })
	requireTooOld("v1")

	_, state, err := credentials.Load(in.Credentials("l1"))
	require.NoError(t, err)
	state.Version = later
	require.NoError(t, state.Save(in.Credentials("l1")))
	requireTooOld("l1")
}
