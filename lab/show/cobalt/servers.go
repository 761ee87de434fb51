package cobalt

import (
	"bytes"
	"context"
	"encoding/csv"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/agent"
	"regioncheck/internal/geo"
	"regioncheck/lab/load"
	"regioncheck/lab/world"
)

// scatterKm is how far a server is from the middle of its site. Its links follow from its position.
const scatterKm = 0.5

// server is one emulated server and its real agent.
type server struct {
	name          string
	truth, stated world.Site
	machine       *load.Machine
	stop          context.CancelFunc

	// The agent's own connections. Its calls pass through the server, which times the first check.
	*client.Client
	asked      time.Time
	firstCheck time.Duration
	checked    func()
}

func (s *server) misplaced() bool { return s.truth != s.stated }

// ServiceTime begins every check.
func (s *server) ServiceTime(ctx context.Context) (api.ServiceTime, error) {
	if s.asked.IsZero() {
		s.asked = time.Now()
	}
	return s.Client.ServiceTime(ctx)
}

// Submit ends it.
func (s *server) Submit(ctx context.Context, submission api.Submission) (*api.Verdict, error) {
	verdict, err := s.Client.Submit(ctx, submission)
	if err == nil && s.firstCheck == 0 {
		s.firstCheck = time.Since(s.asked)
		s.checked()
	}
	return verdict, err
}

// newServers returns a share of each site's servers. A misplaced one is said to be at the nearest
// site that is in its promised country, which is the hardest to tell from the truth.
func newServers(links *load.Generator, share float64) ([]*server, error) {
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
	for _, site := range world.Sites() {
		stated, nearest := site, math.Inf(1)
		for _, other := range honest {
			if km := geo.DistanceKm(site.Position, other.Position); other.Promised == site.Promised && km < nearest {
				stated, nearest = other, km
			}
		}
		for i := range int(math.Ceil(float64(site.Servers) * share)) {
			name := strings.ToLower(fmt.Sprintf("%s-%s-%d", site.Promised, strings.ReplaceAll(site.Name, " ", "-"), i+1))
			at := geo.Destination(site.Position, 360*rng.Float64(), scatterKm)
			all = append(all, &server{name: name, truth: site, stated: stated, machine: links.Machine(name, at)})
		}
	}
	return all, nil
}

// sheetOf returns the file that the tenant enrols them from.
func sheetOf(servers []*server, interval time.Duration) ([]byte, error) {
	rows := [][]string{{"name", "country", "site", "lat", "lon", "interval", "key"}}
	for _, s := range servers {
		rows = append(rows, []string{
			s.name, s.stated.Promised, s.stated.Name, fmt.Sprint(s.stated.Position.Lat), fmt.Sprint(s.stated.Position.Lon),
			interval.String(), s.machine.Public().String(),
		})
	}
	var file bytes.Buffer
	err := csv.NewWriter(&file).WriteAll(rows)
	return file.Bytes(), err
}

// start runs the server's agent until it is stopped or ctx ends.
func (s *server) start(ctx context.Context, config client.Config, log *slog.Logger, running *sync.WaitGroup) (err error) {
	if s.Client, err = client.New(config); err != nil {
		return err
	}
	ctx, s.stop = context.WithCancel(ctx)
	a := &agent.Agent{Service: s, Tenant: tenant, Name: s.name, Key: s.machine, Measure: s.machine.Measure, Log: log.With("server", s.name)}
	running.Go(func() { a.Run(ctx) })
	return nil
}
