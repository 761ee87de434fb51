package node_test

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/agent"
	"regioncheck/internal/agent/dataset"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/cli/install"
	"regioncheck/internal/geo"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/verifier/stamp/stamptest"
	"regioncheck/prover"
)

// A town has five verifiers. The west also has the ledger and the coordinators.
type town struct {
	at        geo.Point
	verifiers []string
}

var (
	west = &town{geo.Point{Lat: 10, Lon: 10}, []string{"v1", "v2", "v3", "v4", "v5"}}
	east = &town{geo.Point{Lat: 10, Lon: 30}, []string{"v6", "v7", "v8", "v9", "v10"}}
)

const (
	// bothTowns is too small for one town's verifiers to confirm a server in the other.
	bothTowns = `{"type":"Feature","properties":{"centre":[10,10]},"geometry":
		{"type":"Polygon","coordinates":[[[0,0],[40,0],[40,20],[0,20],[0,0]]]}}`
	// betweenTowns is 1.8 times straight fibre.
	betweenTowns = 19 * time.Millisecond
	// watchInterval is the longest that has the shortest slots.
	watchInterval = 10 * time.Second
)

// towns is a cluster in fake time, which watches servers that run real agents.
type towns struct {
	*cluster
	host       *client.Client
	inEast     sync.Map // by netip.Addr
	index      *dataset.Index
	commitment string
}

func startTowns(t *testing.T) *towns {
	t.Helper()
	stamptest.FollowFakeTime()
	c := &towns{cluster: &cluster{t: t, subnet: newSubnet(), stops: map[string]func(){}}}
	plan := c.plan(1, 3, 0)
	for _, each := range []*town{west, east} {
		for i, name := range each.verifiers {
			plan.Nodes = append(plan.Nodes, api.NodeSpec{
				Name: name, Role: "verifier", Address: c.addressIn(each).String() + ":17402", Metro: name,
				Position: api.Point(geo.Destination(each.at, 72*float64(i), 5)), ErrorKm: 10,
			})
		}
	}
	var err error
	c.Installation, err = install.Init(t.TempDir(), plan)
	require.NoError(t, err)
	t.Cleanup(c.stopAll)
	c.spoil(nil, nil, simtest.Link{})
	for _, spec := range plan.Nodes {
		c.run(spec.Name)
	}
	c.open()
	c.must("region", "upload", "both", c.file(bothTowns))
	c.host = c.client(c.must("api-keys", "create", "--tenant", tenant, "--scope", "fleet,audit"))
	c.commit()
	return c
}

func (c *towns) commit() {
	content := make([]byte, 1<<16)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	path, files := filepath.Join(c.t.TempDir(), "index"), []string{c.file(string(content))}
	summary, err := dataset.Commit(c.t.Context(), path, files, files, func(int64, int64) {})
	require.NoError(c.t, err)
	c.commitment = summary.Commitment
	c.index, err = dataset.OpenIndex(path)
	require.NoError(c.t, err)
}

func (c *towns) addressIn(place *town) netip.Addr {
	address := netip.MustParseAddr(c.cluster.host())
	if place == east {
		c.inEast.Store(address, true)
	}
	return address
}

// spoil gives a fault to the links between some nodes and others, or with no others to all their links. It ends any earlier fault.
func (c *towns) spoil(some, others []string, fault simtest.Link) {
	addresses := func(names []string) map[netip.Addr]bool {
		all := map[netip.Addr]bool{}
		for _, name := range names {
			all[c.ip(name)] = true
		}
		return all
	}
	one, other := addresses(some), addresses(others)
	simtest.Current().Shape(func(from, to netip.Addr) (link simtest.Link) {
		if one[from] && (others == nil || other[to]) || one[to] && (others == nil || other[from]) {
			link = fault
		}
		_, fromEast := c.inEast.Load(from)
		if _, toEast := c.inEast.Load(to); fromEast != toEast {
			link.Delay += betweenTowns
		}
		return link
	})
}

// A watchedServer is enrolled. It is honest until it cheats.
type watchedServer struct {
	api.Server
	key       ed25519.PrivateKey
	stop      func()
	cheatedAt time.Time
}

// enrol starts its agent too.
func (c *towns) enrol(name string, site *town, commitment string) *watchedServer {
	_, key, err := ed25519.GenerateKey(nil)
	require.NoError(c.t, err)
	s := &watchedServer{key: key, Server: api.Server{Name: name, Key: sig.NewSigner(key).Public().String(), Placement: api.Placement{
		Region: "both", Site: site.verifiers[0], Position: api.Point(site.at), IntervalSeconds: int(watchInterval.Seconds()),
	}}}
	s.Data = commitment
	_, err = c.host.Enrol(c.t.Context(), []api.Server{s.Server})
	require.NoError(c.t, err)
	c.runAgent(s, site)
	return s
}

func (c *towns) runAgent(s *watchedServer, place *town) {
	service, err := client.New(client.Config{URLs: c.URLs, CAFile: c.CAFile, Sticky: true})
	require.NoError(c.t, err)
	data, err := dataset.Open(c.index)
	require.NoError(c.t, err)
	measurer := prover.Prover{SourceIP: c.addressIn(place), Data: data}
	running := &agent.Agent{
		Service: service, Tenant: tenant, Name: s.Name, Key: sig.NewSigner(s.key),
		Log: slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("server", s.Name),
		Measure: func(ctx context.Context, challenge *api.Challenge) ([][]byte, error) {
			return measurer.Measure(ctx, challenge, s.key)
		},
	}
	ctx, cancel := context.WithCancel(c.t.Context())
	var ended sync.WaitGroup
	ended.Go(func() { running.Run(ctx) })
	s.stop = func() {
		cancel()
		ended.Wait()
	}
	c.t.Cleanup(s.stop)
}
