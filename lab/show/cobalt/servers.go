package cobalt

import (
	"bytes"
	"context"
	"encoding/csv"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/agent"
	"regioncheck/internal/geo"
	"regioncheck/internal/protocol/wire"
	"regioncheck/lab/link"
	"regioncheck/lab/load"
	"regioncheck/lab/world"
)

const (
	// scatterKm is how far a server is from the middle of its site. Its links follow from its position.
	scatterKm = 0.5
	// One server in dataEvery proves its data. Each has the label of one of so many customers.
	dataEvery = 10
	customers = 9
)

// A crowd makes agents take turns at what each would have to itself on a real server: CPU for a handshake, and a descriptor.
// Without turns, a stall of this process looks to every agent like silent coordinators, and each opens several more connections.
// With them, slow calls hold up other agents, of which the service sees nothing. See journal/bugs/silent-in-overload.md.
type crowd struct {
	handshakes, connections chan struct{}
	// An agent that waits for longer than patience is held back.
	patience time.Duration
	// balancer keeps its connections open, as a load balancer that ends agents' TLS would.
	balancer *client.Client
}

func newCrowd(handshakes, connections int, patience time.Duration) *crowd {
	return &crowd{handshakes: make(chan struct{}, handshakes), connections: make(chan struct{}, connections), patience: patience}
}

// server is one emulated server and its real agent.
type server struct {
	name, label string
	// balanced has it call through the crowd's balancer.
	balanced bool
	// hall ends the name of its stated site.
	hall          string
	data          bool
	truth, stated world.Site
	// bearing is its place around the middle of a site.
	bearing float64
	// cheat says what has been done to it since the start, if anything has.
	cheat   string
	machine atomic.Pointer[load.Machine]
	stop    context.CancelFunc
	// withholds has it leave out the reports of Frankfurt's verifiers, and all of a follow-up's.
	withholds atomic.Bool
	// heldBack says that the crowd has once kept its agent from calling for so long that it may turn silent.
	heldBack atomic.Bool
	// measured is the machine that answered its last challenge, and confirmed the last whose data was confirmed.
	measured  *load.Machine
	confirmed atomic.Pointer[load.Machine]

	// The agent's own connections. Its calls pass through the server, which times the first check.
	*client.Client
	crowd      *crowd
	connected  bool
	asked      time.Time
	firstCheck time.Duration
	checked    func()
}

func (s *server) misplaced() bool { return s.truth != s.stated }

func (s *server) site() string { return s.stated.Name + s.hall }

func (s *server) position(at world.Site) geo.Point {
	return geo.Destination(at.Position, s.bearing, scatterKm)
}

// put has the server answer from a site, through the links of some address.
func (s *server) put(at world.Site, links *load.Generator) {
	s.machine.Store(links.Machine(s.name, s.position(at)))
}

// ServiceTime begins every check.
func (s *server) ServiceTime(ctx context.Context) (api.ServiceTime, error) {
	if s.asked.IsZero() {
		s.asked = time.Now()
	}
	late := time.AfterFunc(s.crowd.patience, func() { s.heldBack.Store(true) })
	if !s.connected {
		s.crowd.connections <- struct{}{}
		s.connected = true
	}
	if s.Client != s.crowd.balancer {
		s.crowd.handshakes <- struct{}{}
		defer func() { <-s.crowd.handshakes }()
	}
	late.Stop()
	return s.Client.ServiceTime(ctx)
}

// Close ends every check and poll.
func (s *server) Close() {
	if s.Client != s.crowd.balancer {
		s.Client.Close()
	}
	if s.connected {
		s.connected = false
		<-s.crowd.connections
	}
}

// Submit ends it.
func (s *server) Submit(ctx context.Context, submission api.Submission) (*api.Verdict, error) {
	verdict, err := s.Client.Submit(ctx, submission)
	if err == nil && verdict.Outcome == api.Confirmed && verdict.Proof == api.ProofData {
		s.confirmed.Store(s.measured)
	}
	if err == nil && s.firstCheck == 0 {
		s.firstCheck = time.Since(s.asked)
		s.checked()
	}
	return verdict, err
}

// newServers returns a share of each site's servers. A misplaced one is said to be at the nearest
// site that is in its promised country, which is the hardest to tell from the truth.
func newServers(sites []world.Site, share float64, withData bool) ([]*server, error) {
	var honest []world.Site
	for _, site := range world.Sites() {
		r, err := world.Region(site.Promised)
		if err != nil {
			return nil, err
		}
		if r.Contains(site.Position) {
			honest = append(honest, site)
		}
	}
	var all []*server
	rng := rand.New(rand.NewPCG(1, 1))
	for _, site := range sites {
		stated, nearest := site, math.Inf(1)
		for _, other := range honest {
			if km := geo.DistanceKm(site.Position, other.Position); other.Promised == site.Promised && km < nearest {
				stated, nearest = other, km
			}
		}
		for i := range int(math.Ceil(float64(site.Servers) * share)) {
			all = append(all, &server{
				name:  strings.ToLower(fmt.Sprintf("%s-%s-%d", site.Promised, strings.ReplaceAll(site.Name, " ", "-"), i+1)),
				label: fmt.Sprintf("customer-%d", len(all)%customers+1), data: withData && i%dataEvery == 0,
				truth: site, stated: stated, bearing: 360 * rng.Float64(), checked: func() {},
			})
		}
	}
	return all, nil
}

// sheetOf returns the file that the tenant enrols them from.
func sheetOf(servers []*server, interval time.Duration) ([]byte, error) {
	rows := [][]string{{"name", "country", "site", "lat", "lon", "interval", "key", "labels", "commitment"}}
	for _, s := range servers {
		var commitment string
		if s.data {
			commitment = link.Data().String()
		}
		rows = append(rows, []string{
			s.name, s.stated.Promised, s.site(), fmt.Sprint(s.stated.Position.Lat), fmt.Sprint(s.stated.Position.Lon),
			interval.String(), s.machine.Load().Public().String(), s.label, commitment,
		})
	}
	var file bytes.Buffer
	err := csv.NewWriter(&file).WriteAll(rows)
	return file.Bytes(), err
}

// start runs a server's agent until it is stopped or ctx ends.
func (s *show) start(ctx context.Context, each *server) (err error) {
	if each.balanced {
		each.Client = s.crowd.balancer
	} else if each.Client, err = client.New(client.Config{URLs: s.URLs, RootCAs: s.Roots(), Sticky: true}); err != nil {
		return err
	}
	each.crowd = s.crowd
	ctx, each.stop = context.WithCancel(ctx)
	measure := func(ctx context.Context, challenge *api.Challenge) ([][]byte, error) {
		each.measured = each.machine.Load()
		reports, err := each.measured.Measure(ctx, challenge)
		if lying := s.liar.Load(); lying != nil {
			lying.rewrite(each, challenge, reports)
		}
		if each.withholds.Load() {
			reports = slices.DeleteFunc(reports, func(signed []byte) bool {
				report, err := wire.ParseReport(signed)
				return err != nil || strings.HasPrefix(report.Verifier, "fra-")
			})
			if !slices.ContainsFunc(challenge.Verifiers, func(v api.Target) bool { return strings.HasPrefix(v.ID, "fra-") }) {
				reports = nil
			}
		}
		return reports, err
	}
	a := &agent.Agent{Service: each, Tenant: tenant, Name: each.name, Key: each.machine.Load(), Measure: measure, Log: s.log.With("server", each.name)}
	s.agents.Go(func() { a.Run(ctx) })
	return nil
}
