package cluster

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"regioncheck/lab/link"
	"regioncheck/lab/run/scenario"
	"regioncheck/lab/world"
)

// patience is for what must happen, and silence for what must not.
const patience, silence = 20 * time.Second, 50 * time.Millisecond

func listen(t *testing.T, address string) *net.TCPListener {
	t.Helper()
	listener, err := net.Listen("tcp4", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener.(*net.TCPListener)
}

func dial(t *testing.T, network string, from netip.Addr, to string) net.Conn {
	t.Helper()
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: from.AsSlice()}}
	if network == "udp" {
		dialer.LocalAddr = &net.UDPAddr{IP: from.AsSlice()}
	}
	conn, err := dialer.Dial(network, to)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func accept(t *testing.T, listener *net.TCPListener) net.Conn {
	t.Helper()
	require.NoError(t, listener.SetDeadline(time.Now().Add(patience)))
	conn, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func say(t *testing.T, conn net.Conn, text string) {
	t.Helper()
	_, err := io.WriteString(conn, text)
	require.NoError(t, err)
}

func hears(t *testing.T, conn net.Conn, within time.Duration) bool {
	t.Helper()
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(within)))
	_, err := io.ReadFull(conn, make([]byte, 1))
	if err != nil {
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	}
	return err == nil
}

// assertDelays checks both directions.
func assertDelays(t *testing.T, least time.Duration, client, server net.Conn) {
	t.Helper()
	for _, ends := range [][2]net.Conn{{client, server}, {server, client}} {
		sent := time.Now()
		say(t, ends[0], "x")
		require.True(t, hears(t, ends[1], patience))
		assert.GreaterOrEqual(t, time.Since(sent), least)
	}
}

func startProxies(t *testing.T, config Config) *Cluster {
	t.Helper()
	config.Logs = t.TempDir()
	c, err := New(config)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, c.Stop()) })
	return c
}

func claim(t *testing.T, layout Layout) *Block {
	t.Helper()
	block, err := ClaimBlock(layout)
	require.NoError(t, err)
	t.Cleanup(block.Release)
	return block
}

func (c *Cluster) proxyDescriptors(t *testing.T) (count int) {
	t.Helper()
	for _, pid := range c.ProxyPIDs() {
		open, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
		assert.NoError(t, err)
		count += len(open)
	}
	return count
}

func TestACutIsSilenceForItsVictimAlone(t *testing.T) {
	udp := map[string]bool{}
	c := newCluster(t, Config{CutUDP: func(verifier string, cut bool) { udp[verifier] = cut }}, scenario.Verifier)
	coordinator := c.member("coordinator-1")
	backend := listen(t, coordinator.listen(portSecond))
	denver, fromDenver := dial(t, "tcp", c.addresses["den-1"], coordinator.heartbeats()), accept(t, backend)
	saltLake, fromSaltLake := dial(t, "tcp", c.addresses["slc-1"], coordinator.heartbeats()), accept(t, backend)

	for _, victim := range []string{"den-1", "coordinator-1"} {
		c.Injure(scenario.Cut, victim)
		assert.Equal(t, victim == "den-1", udp["den-1"])
		for _, conn := range []net.Conn{denver, fromDenver, saltLake} {
			say(t, conn, "x")
		}
		if victim == "den-1" {
			assert.True(t, hears(t, fromSaltLake, patience))
		} else {
			assert.False(t, hears(t, fromSaltLake, silence))
		}
		assert.False(t, hears(t, fromDenver, silence))
		assert.False(t, hears(t, denver, silence))
		require.NoError(t, c.Heal(scenario.Cut, victim))
		assert.True(t, hears(t, fromDenver, patience))
		assert.True(t, hears(t, denver, patience))
	}
}

func TestACutOfEitherEndStopsRollCalls(t *testing.T) {
	for role, victim := range map[scenario.Role]string{scenario.Verifier: "den-1", scenario.Coordinator: "coordinator-1"} {
		c := newCluster(t, Config{}, role)
		denver := c.member("den-1")
		verifier, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(denver.listen(portService))))
		require.NoError(t, err)
		t.Cleanup(func() { _ = verifier.Close() })
		calls := dial(t, "udp", c.addresses["coordinator-1"], denver.Address())
		c.Injure(scenario.Cut, victim)
		say(t, calls, "x")
		assert.False(t, hears(t, verifier, silence), victim)
		require.NoError(t, c.Heal(scenario.Cut, victim))
		say(t, calls, "x")
		assert.True(t, hears(t, verifier, patience), victim)
	}
}

func TestCallersThatGiveUpDuringACutLeaveNothingBehind(t *testing.T) {
	c := newCluster(t, Config{}, scenario.Coordinator)
	coordinator := c.member("coordinator-1")
	backend, idle := listen(t, coordinator.listen(portSecond)), c.proxyDescriptors(t)
	holds := func(sockets int) {
		require.Eventually(t, func() bool { return c.proxyDescriptors(t) == idle+sockets }, patience, time.Millisecond)
	}
	c.Injure(scenario.Cut, coordinator.Name)
	callers := make([]net.Conn, 100)
	for i := range callers {
		callers[i] = dial(t, "tcp", c.addresses["den-1"], coordinator.heartbeats())
		say(t, callers[i], "hello")
	}
	holds(len(callers))
	for _, gone := range callers[1:] {
		require.NoError(t, gone.Close())
	}
	holds(1)

	require.NoError(t, c.Heal(scenario.Cut, coordinator.Name))
	assert.True(t, hears(t, accept(t, backend), patience), "the one that waited")
	require.NoError(t, backend.SetDeadline(time.Now().Add(silence)))
	_, err := backend.Accept()
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestAProxyAcceptsAgainAfterItRanOutOfDescriptors(t *testing.T) {
	c := newCluster(t, Config{}, scenario.Coordinator)
	coordinator := c.member("coordinator-1")
	backend := listen(t, coordinator.listen(portSecond))
	limit := func(descriptors uint64) {
		for _, pid := range c.ProxyPIDs() {
			require.NoError(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptors, Max: 100}, nil))
		}
	}
	limit(3)
	say(t, dial(t, "tcp", c.addresses["den-1"], coordinator.heartbeats()), "x")
	require.NoError(t, backend.SetDeadline(time.Now().Add(silence)))
	_, err := backend.Accept()
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	limit(100)
	assert.True(t, hears(t, accept(t, backend), patience))
}

func TestAProxyPassesOnEveryByteAndThenTheEnd(t *testing.T) {
	zones := scenario.Zones{{Name: "east"}, {Name: "west", RTTMs: map[string]float64{"east": 2}}}
	layout := NewLayout(nil, 0, 2)
	layout.Deal(zones, 0)
	claim(t, layout)
	c := startProxies(t, Config{Layout: layout, Distances: Distances{Zones: zones}})
	_, heal := c.SlowLink(layout[0].Name, scenario.Lag{JitterMs: 5})
	defer heal()
	backend := listen(t, layout[1].listen(portService))
	client, server := dial(t, "tcp", c.addresses[layout[0].Name], layout[1].Address()), accept(t, backend)
	sent := make([]byte, 48<<20) // more than a proxy and the kernel hold
	_, _ = rand.Read(sent)
	go func() {
		_, _ = client.Write(sent) // A failure shows in what arrives.
		_ = client.Close()
	}()
	time.Sleep(silence)
	require.NoError(t, server.SetReadDeadline(time.Now().Add(patience)))
	got, err := io.ReadAll(server)
	require.NoError(t, err)
	assert.True(t, bytes.Equal(sent, got))
}

func TestWhoReachesWhomThroughEachCut(t *testing.T) {
	layout := NewLayout([]world.Verifier{{ID: "den-1"}}, 2, 2)
	layout.Deal(scenario.Zones{{Name: "east"}, {Name: "west"}}, 0)
	r1, r2, c1, c2, verifier, tenant := layout[0], layout[1], layout[2], layout[3], layout[4], Node{}
	ways := [][2]Node{{r1, r2}, {c1, r1}, {c2, r1}, {r1, c2}, {c2, r2}, {tenant, c1}, {verifier, c1}, {c2, verifier}}
	for want, faults := range map[string][]cut{
		"++++++++": nil,
		"----++++": {{scenario.Cut, r1.Name}},
		"+---++++": {{scenario.CutFromCoordinators, r1.Name}},
		"-+--+--+": {{scenario.CutWithZone, r1.Name}, {scenario.CutWithZone, c1.Name}},
		"+++++++-": {{scenario.BlockProbes, verifier.Name}},
	} {
		c, got := cuts{}, ""
		for _, f := range faults {
			c.add(f.action, f.node, 1)
		}
		for _, way := range ways {
			got += map[bool]string{true: "+", false: "-"}[c.open(way[0], way[1])]
		}
		assert.Equal(t, want, got, faults)
	}
}

func TestZonesDelayBothWays(t *testing.T) {
	zones := scenario.Zones{{Name: "east"}, {Name: "west", RTTMs: map[string]float64{"east": 200}}}
	layout := NewLayout(nil, 0, 2)
	layout.Deal(zones, 0)
	claim(t, layout)
	startProxies(t, Config{Layout: layout, Distances: Distances{Zones: zones}})
	west := listen(t, layout[1].listen(portService))
	assertDelays(t, 100*time.Millisecond, dial(t, "tcp", localhost, layout[1].Address()), accept(t, west))
}

// onTheMap returns a coordinator and two verifiers. Only the second verifier and the second backend are far from it.
func onTheMap() (Layout, Distances) {
	zones := scenario.Zones{{Name: "east", At: &[2]float64{40, -83}}}
	layout := NewLayout([]world.Verifier{{ID: "near"}, {ID: "far"}}, 1, 0)
	layout.Deal(zones, 2)
	trips := map[string]time.Duration{"near": 0, "far": 200 * time.Millisecond, BackendName(0): 0, BackendName(1): 100 * time.Millisecond}
	return layout, Distances{Zones: zones, RoundTrips: map[string]map[string]time.Duration{"east": trips}}
}

func TestAZoneOnTheMapIsAtItsDistanceFromVerifiersAndBackends(t *testing.T) {
	layout, distances := onTheMap()
	claim(t, layout)
	c := startProxies(t, Config{Layout: layout, Distances: distances})
	coordinator, far := layout[0], layout[2]

	beats := listen(t, coordinator.listen(portSecond))
	assertDelays(t, 100*time.Millisecond, dial(t, "tcp", c.addresses["far"], coordinator.heartbeats()), accept(t, beats))

	service := listen(t, coordinator.listen(portService))
	assertDelays(t, 50*time.Millisecond, dial(t, "tcp", localhost, strings.TrimPrefix(layout.BackendURLs(1)[0], "https://")), accept(t, service))

	verifier, err := net.ListenPacket("udp", far.listen(portService))
	require.NoError(t, err)
	defer verifier.Close()
	go func() {
		packet := make([]byte, 1)
		if _, from, err := verifier.ReadFrom(packet); err == nil {
			_, _ = verifier.WriteTo(packet, from)
		}
	}()
	sent, ping := time.Now(), dial(t, "udp", c.addresses[coordinator.Name], far.Address())
	say(t, ping, "x")
	require.True(t, hears(t, ping, patience))
	assert.GreaterOrEqual(t, time.Since(sent), 200*time.Millisecond)
}

func TestVerifiersThatShareAHostEachHaveTheirOwnLink(t *testing.T) {
	layout, distances := onTheMap()
	claim(t, layout)
	// A name stands for a real host. The coordinator's port is the only one that this test opens there.
	beats := listen(t, "127.0.0.1:0")
	port := beats.Addr().(*net.TCPAddr).Port
	layout[0].Host, layout[0].Port = "localhost", port-portSecond
	layout[2].Host, layout[2].Port = layout[1].Host, layout[1].Port+PortsPerNode
	layout.ShareHosts(port)
	c := startProxies(t, Config{Layout: layout, Host: layout[1].Host, Distances: distances})
	coordinator := layout[0].spec(Listing{})
	near, fromNear := dial(t, "tcp", layout[1].Source, coordinator.NodeAddress), accept(t, beats)
	far, fromFar := dial(t, "tcp", layout[2].Source, coordinator.NodeAddress), accept(t, beats)
	assert.Contains(t, c.member("far").argv, layout[2].Source.String())
	assertDelays(t, 100*time.Millisecond, far, fromFar)

	c.Injure(scenario.Cut, "far")
	say(t, far, "x")
	assertDelays(t, 0, near, fromNear)
	assert.False(t, hears(t, fromFar, 100*time.Millisecond+silence))
}

func TestASlowLinkDelaysOnlyWhatItsNodeSendsToTheCore(t *testing.T) {
	layout := NewLayout([]world.Verifier{{ID: "den-1"}}, 1, 1)
	replica, coordinator, verifier := layout[0], layout[1], layout[2]
	n := newNetwork(Distances{}, 0)
	delay := func(from, to Node) time.Duration {
		due, _ := n.route(to, from).Send(link.ToCaller, 0, 1)
		return due
	}
	fixed, uneven := scenario.Lag{DelayMs: 60}, scenario.Lag{DelayMs: 10, JitterMs: 20}
	n.apply(linkFault{scenario.SlowLink, replica.Name, fixed, +1})
	n.apply(linkFault{scenario.SlowLink, replica.Name, uneven, +1})
	assert.Zero(t, delay(coordinator, replica))
	assert.Zero(t, delay(replica, verifier))
	assert.InDelta(t, 80*time.Millisecond, delay(replica, coordinator), float64(10*time.Millisecond))
	assert.NotEqual(t, delay(replica, coordinator), delay(replica, coordinator))
	n.apply(linkFault{scenario.SlowLink, replica.Name, uneven, -1})
	assert.Equal(t, 60*time.Millisecond, delay(replica, coordinator))
	n.apply(linkFault{scenario.SlowLink, replica.Name, fixed, -1})
	assert.Zero(t, delay(replica, coordinator))
}
