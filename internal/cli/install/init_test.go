package install_test

import (
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cli/install"
	"regioncheck/internal/cluster/credentials"
)

func plan() install.Plan {
	return install.Plan{Nodes: []api.NodeSpec{
		{Name: "l1", Role: "ledger", Address: "l1.example.com:7400"},
		{Name: "c1", Role: "coordinator", Address: "c1.example.com:8443", NodeAddress: "c1.example.com:7401"},
		{Name: "den-1", Role: "verifier", Address: "c1.example.com:7402", Metro: "Denver", Position: api.Point{Lat: 39.7, Lon: -105}, ErrorKm: 1},
	}}
}

func TestInitWritesPrivateFilesAndNoSharedSecret(t *testing.T) {
	in, err := install.Init(filepath.Join(t.TempDir(), "cluster"), plan())
	require.NoError(t, err)
	require.Equal(t, []string{"https://c1.example.com:8443"}, in.URLs)

	require.NoError(t, filepath.Walk(in.Dir, func(path string, info fs.FileInfo, err error) error {
		require.NoError(t, err)
		require.Zero(t, info.Mode().Perm()&0o077, path)
		if content, _ := os.ReadFile(path); path != in.AdminKeyFile {
			require.NotContains(t, string(content), in.AdminKey, path)
		}
		return nil
	}))

	id, state, err := credentials.Load(in.Credentials("den-1"))
	require.NoError(t, err)
	require.Nil(t, state.Seed)
	require.Empty(t, state.Cluster.Replicas)
	require.Error(t, id.Certificate().VerifyHostname("c1.example.com"), "it only shares the coordinator's machine")

	_, state, err = credentials.Load(in.Credentials("c1"))
	require.NoError(t, err)
	require.InDelta(t, 205, state.Seed.Settings.Speed, 0)
	require.Len(t, state.Seed.Nodes, 3)

	_, err = install.Init(in.Dir, plan())
	require.ErrorContains(t, err, "not empty")
}

func TestInitRefusesABadPlanBeforeItWrites(t *testing.T) {
	for want, spoil := range map[string]func(*install.Plan){
		"only a lab":          func(p *install.Plan) { p.Speed = 204.9 },
		"at most 300":         func(p *install.Plan) { p.Speed, p.Lab = 301, true },
		"above 0":             func(p *install.Plan) { p.Speed, p.Lab = math.NaN(), true },
		"one ledger node":     func(p *install.Plan) { p.Nodes = p.Nodes[1:] },
		"two nodes":           func(p *install.Plan) { p.Nodes[2].Name = "C1" },
		"letters, digits":     func(p *install.Plan) { p.Nodes[2].Name = "../den" },
		"not a role":          func(p *install.Plan) { p.Nodes[0].Role = "replica" },
		"address must":        func(p *install.Plan) { p.Nodes[0].Address = "0.0.0.0:7400" },
		"node_address must":   func(p *install.Plan) { p.Nodes[1].NodeAddress = "" },
		"position is missing": func(p *install.Plan) { p.Nodes[2].Position = api.Point{} },
		"lat from -90":        func(p *install.Plan) { p.Nodes[2].Position = api.Point{Lat: -105, Lon: 39.7} },
		"error_km":            func(p *install.Plan) { p.Nodes[2].ErrorKm = 0 },
		"metro must":          func(p *install.Plan) { p.Nodes[2].Metro = "Denver " },
		"wss://":              func(p *install.Plan) { p.Nodes[2].WebSocket = "ws://den.example.com" },
		"its own host name":   func(p *install.Plan) { p.Nodes[2].WebSocket = "wss://C1.example.com:7403" },
		"only a verifier":     func(p *install.Plan) { p.Nodes[0].Metro = "Denver" },
		"must be a host name": func(p *install.Plan) { p.Nodes[2].Hosts = []string{"coordinator.regioncheck.invalid"} },
		"each of hosts":       func(p *install.Plan) { p.Nodes[2].Hosts = []string{"*.example.com"} },
	} {
		p, dir := plan(), filepath.Join(t.TempDir(), "cluster")
		spoil(&p)
		_, err := install.Init(dir, p)
		require.ErrorContains(t, err, want)
		require.NoDirExists(t, dir)
	}
}

func TestSpeedsThatAreAllowed(t *testing.T) {
	for speed, lab := range map[float64]bool{205: false, 300: false, 20.5: true} {
		p := plan()
		p.Speed, p.Lab = speed, lab
		_, err := install.Init(t.TempDir(), p)
		require.NoError(t, err)
	}
}
