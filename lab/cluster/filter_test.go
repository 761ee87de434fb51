package cluster

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"regioncheck/internal/base/simtest"
	"regioncheck/lab/run/scenario"
)

// With this in its environment, the test program is a node that echoes what it hears on that address.
const echoAt = "LAB_TEST_ECHO_AT"

func init() {
	if os.Getenv(echoAt) == "" {
		return
	}
	time.Sleep(500 * time.Millisecond) // So its socket is too late for the filters that are set at its start.
	listener, err := net.Listen("tcp", os.Getenv(echoAt))
	for err == nil {
		var conn net.Conn
		if conn, err = listener.Accept(); err == nil {
			go func() { _, _ = io.Copy(conn, conn) }()
		}
	}
	fmt.Fprintln(os.Stderr, err)
	os.Exit(1)
}

func TestACutOfADirectLedgerDropsItsPackets(t *testing.T) {
	simtest.RunApart(t, "in a network of its own", cutADirectLedger)
}

func cutADirectLedger(t *testing.T) {
	t.Helper()
	spare, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	if errors.Is(errors.Join(new(filter).attach(spare), unix.Close(spare)), unix.EPERM) {
		t.Skip("this host allows neither a filter on a TCP socket nor a network of the test's own")
	}
	layout := NewLayout(nil, 1, 3)
	layout.Deal(scenario.Zones{{Name: "east"}, {Name: "west"}}, 0)
	layout.DirectLedger()
	claim(t, layout)
	victim, far, neighbour := layout[0], layout[1], layout[2]
	c := startProxies(t, Config{Layout: layout, Host: victim.Host, Dir: t.TempDir(), Distances: Distances{Real: true}})
	require.Empty(t, c.ProxyPIDs())
	m := c.member(victim.Name)
	m.argv, m.env = []string{os.Args[0]}, append(m.env, echoAt+"="+victim.Address())
	require.NoError(t, m.start())
	defer c.Injure(scenario.Kill, victim.Name)

	connects := func(from Node, within time.Duration) bool {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from.Host)}, Timeout: within}
		conn, err := dialer.Dial("tcp", victim.Address())
		return err == nil && conn.Close() == nil
	}
	echoes := func(conn net.Conn, within time.Duration) bool { say(t, conn, "x"); return hears(t, conn, within) }
	require.Eventually(t, func() bool { return connects(far, patience) }, patience, time.Millisecond)
	fromFar := dial(t, "tcp", netip.MustParseAddr(far.Host), victim.Address())
	fromNeighbour := dial(t, "tcp", netip.MustParseAddr(neighbour.Host), victim.Address())
	require.True(t, echoes(fromFar, patience))

	c.Injure(scenario.CutWithZone, victim.Name)
	assert.False(t, echoes(fromFar, silence))
	assert.False(t, connects(far, silence))
	assert.True(t, echoes(fromNeighbour, patience))
	require.NoError(t, c.Heal(scenario.CutWithZone, victim.Name))
	assert.True(t, hears(t, fromFar, patience), "TCP sends it again")

	c.Injure(scenario.Cut, far.Name)
	assert.False(t, echoes(fromFar, silence), "the cut of a node on another host is made here too")
	c.Injure(scenario.Kill, victim.Name)
	require.NoError(t, c.Heal(scenario.Kill, victim.Name))
	require.Eventually(t, func() bool { return connects(neighbour, patience) }, patience, time.Millisecond)
	assert.Eventually(t, func() bool { return !connects(far, silence) }, patience, time.Millisecond, "a restart does not end it")
	assert.False(t, connects(far, silence))
	require.NoError(t, c.Heal(scenario.Cut, far.Name))
	assert.True(t, connects(far, patience))
}

func TestALedgerWhoseLinksAreToBeSlowedKeepsItsProxies(t *testing.T) {
	layout := NewLayout(nil, 1, 1)
	layout.Allow(scenario.SlowLink, scenario.Coordinator)
	layout.DirectLedger()
	assert.True(t, layout.Of(scenario.Replica)[0].Proxied)
}
