package cluster

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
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
	config.Dir, config.Layout = t.TempDir(), NewLayout([]world.Verifier{{ID: "den-1"}, {ID: "slc-1"}}, 1, 1)
	config.Logs = config.Dir
	block, err := ClaimBlock(config.Layout)
	require.NoError(t, err)
	t.Cleanup(block.Release)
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

func TestACutIsSilenceForItsVictimAlone(t *testing.T) {
	udp := map[string]bool{}
	c := newCluster(t, Config{CutUDP: func(verifier string, cut bool) { udp[verifier] = cut }}, scenario.Verifier)
	coordinator := c.member("coordinator-1")
	backend, err := net.Listen("tcp", coordinator.listen(portSecond))
	require.NoError(t, err)
	defer backend.Close()
	connect := func(from string) (client, server net.Conn) {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: c.addresses[from].AsSlice()}}
		client, err := dialer.Dial("tcp", coordinator.public(portSecond))
		require.NoError(t, err)
		server, err = backend.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { _, _ = client.Close(), server.Close() })
		return client, server
	}
	hears := func(conn net.Conn, patience time.Duration) bool {
		require.NoError(t, conn.SetReadDeadline(time.Now().Add(patience)))
		_, err := io.ReadFull(conn, make([]byte, 1))
		if err != nil {
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		}
		return err == nil
	}
	denver, fromDenver := connect("den-1")
	saltLake, fromSaltLake := connect("slc-1")

	for _, victim := range []string{"den-1", "coordinator-1"} {
		c.Injure(scenario.Cut, victim)
		assert.Equal(t, victim == "den-1", udp["den-1"])
		for _, conn := range []net.Conn{denver, fromDenver, saltLake} {
			_, err := conn.Write([]byte{1})
			require.NoError(t, err)
		}
		if victim == "den-1" {
			assert.True(t, hears(fromSaltLake, time.Minute))
		} else {
			assert.False(t, hears(fromSaltLake, 50*time.Millisecond))
		}
		assert.False(t, hears(fromDenver, 50*time.Millisecond))
		assert.False(t, hears(denver, 50*time.Millisecond))
		require.NoError(t, c.Heal(scenario.Cut, victim))
		assert.True(t, hears(fromDenver, time.Minute))
		assert.True(t, hears(denver, time.Minute))
	}
}

func TestACallerThatGaveUpDuringACutNeverArrives(t *testing.T) {
	c := newCluster(t, Config{}, scenario.Coordinator)
	coordinator := c.member("coordinator-1")
	backend, err := net.Listen("tcp", coordinator.listen(portSecond))
	require.NoError(t, err)
	defer backend.Close()
	c.Injure(scenario.Cut, coordinator.Name)
	proxied := proxy{c, coordinator.Node, backend.Addr().String()}
	front, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer front.Close()
	gone, err := net.Dial("tcp", front.Addr().String())
	require.NoError(t, err)
	accepted, err := front.Accept()
	require.NoError(t, err)
	_, err = io.WriteString(gone, "hello")
	require.NoError(t, errors.Join(err, gone.Close()))
	time.AfterFunc(200*time.Millisecond, func() { _ = c.Heal(scenario.Cut, coordinator.Name) })
	proxied.carry(t.Context(), accepted)
	require.NoError(t, backend.(*net.TCPListener).SetDeadline(time.Now().Add(50*time.Millisecond)))
	_, err = backend.Accept()
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestFilesStayInTheirFolder(t *testing.T) {
	dir := t.TempDir()
	require.Error(t, Files{"../escaped": nil}.Write(filepath.Join(dir, "node")))
	assert.NoFileExists(t, filepath.Join(dir, "escaped"))
}

func TestWhoReachesWhomThroughEachCut(t *testing.T) {
	layout := NewLayout([]world.Verifier{{ID: "den-1"}}, 2, 2)
	layout.Deal(scenario.Zones{{Name: "east"}, {Name: "west"}})
	r1, r2, c1, c2, verifier, tenant := layout[0], layout[1], layout[2], layout[3], layout[4], Node{}
	ways := [][2]Node{{r1, r2}, {c1, r1}, {c2, r1}, {r1, c2}, {c2, r2}, {tenant, c1}, {verifier, c1}, {c2, verifier}}
	for want, faults := range map[string][]cut{
		"++++++++": nil,
		"----++++": {{scenario.Cut, r1.Name}},
		"+---++++": {{scenario.CutFromCoordinators, r1.Name}},
		"-+--+--+": {{scenario.CutWithZone, r1.Name}, {scenario.CutWithZone, c1.Name}},
		"+++++++-": {{scenario.BlockProbes, verifier.Name}},
	} {
		c, got := newCuts(), ""
		for _, f := range faults {
			c.add(f.action, f.node, 1)
		}
		for _, way := range ways {
			open, _ := c.open(way[0], way[1])
			got += map[bool]string{true: "+", false: "-"}[open]
		}
		assert.Equal(t, want, got, faults)
	}
}

func TestZonesDelayBothWays(t *testing.T) {
	zones := scenario.Zones{{Name: "east"}, {Name: "west", RTTMs: map[string]float64{"east": 200}}}
	layout := NewLayout(nil, 0, 2)
	layout.Deal(zones)
	block, err := ClaimBlock(layout)
	require.NoError(t, err)
	defer block.Release()
	c, err := New(Config{Layout: layout, Zones: zones, Logs: t.TempDir()})
	require.NoError(t, err)
	defer func() { _ = c.Stop() }()
	west, err := net.Listen("tcp", layout[1].listen(portService))
	require.NoError(t, err)
	defer west.Close()
	client, err := net.Dial("tcp", layout[1].Address())
	require.NoError(t, err)
	defer client.Close()
	server, err := west.Accept()
	require.NoError(t, err)
	defer server.Close()
	for _, ends := range [][2]net.Conn{{client, server}, {server, client}} {
		sent := time.Now()
		_, err := ends[0].Write([]byte{1})
		require.NoError(t, err)
		_, err = ends[1].Read(make([]byte, 1))
		require.NoError(t, err)
		assert.GreaterOrEqual(t, time.Since(sent), 100*time.Millisecond)
	}
}

func TestASlowLinkDelaysOnlyWhatItsNodeSendsToTheCore(t *testing.T) {
	layout := NewLayout([]world.Verifier{{ID: "den-1"}}, 1, 1)
	layout.Allow(scenario.SlowLink, scenario.Replica)
	replica, coordinator, verifier := layout[0], layout[1], layout[2]
	c := &Cluster{lags: lags{of: map[string][]scenario.Lag{}}}
	assert.Nil(t, c.oneWay(coordinator, replica))
	assert.Nil(t, c.oneWay(replica, verifier))

	delay := c.oneWay(replica, coordinator)
	_, heal := c.SlowLink(replica.Name, scenario.Lag{DelayMs: 60})
	_, healJitter := c.SlowLink(replica.Name, scenario.Lag{DelayMs: 10, JitterMs: 20})
	assert.InDelta(t, 80*time.Millisecond, delay(), float64(10*time.Millisecond))
	assert.NotEqual(t, delay(), delay())
	healJitter()
	assert.Equal(t, 60*time.Millisecond, delay())
	heal()
	assert.Zero(t, delay())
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
