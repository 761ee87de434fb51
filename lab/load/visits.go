package load

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/sleep"
	"regioncheck/lab/check/history"
	"regioncheck/lab/link"
)

const (
	// stationPatience is longer than any session lasts on a map that is not slowed. A host that is silent for so long
	// has gone, and its verifiers with it.
	stationPatience = 2 * time.Second
	redialPause     = 200 * time.Millisecond
)

// Stations says where verifiers' exchanges are played.
type Stations struct {
	// Of has the address of each verifier's station.
	Of   map[string]string
	Dial func(ctx context.Context, address string) (net.Conn, error)
}

// stations is a generator's connections to them.
type stations struct {
	Stations
	fleet    *link.Fleet
	of       map[string]*stationClient
	patience time.Duration
	gap      time.Duration // between writes to one
	stop     context.CancelFunc
	running  sync.WaitGroup
}

type stationClient struct {
	address   string
	verifiers []string
	channel   atomic.Pointer[link.Channel] // nil while it is not connected
}

// errAway is the reply of a station that is not connected, and so has measured nothing.
var errAway = errors.New("the station is not connected")

func (c *stationClient) Give(o *link.Order, replied link.Replied) {
	if channel := c.channel.Load(); channel != nil {
		channel.Give(o, replied)
	} else {
		replied(nil, errAway)
	}
}

// connect returns once each station has been tried. One that is not up yet is tried again.
func (config Stations) connect(fleet *link.Fleet, slow float64) *stations {
	ctx, stop := context.WithCancel(context.Background())
	s := &stations{Stations: config, fleet: fleet, of: map[string]*stationClient{}, patience: time.Duration(float64(stationPatience) * slow), stop: stop}
	byAddress := map[string]*stationClient{}
	for verifier, address := range config.Of {
		if byAddress[address] == nil {
			byAddress[address] = &stationClient{address: address}
		}
		c := byAddress[address]
		s.of[verifier], c.verifiers = c, append(c.verifiers, verifier)
	}
	s.gap = link.Gap(len(byAddress))
	var tried sync.WaitGroup
	for _, c := range byAddress {
		tried.Add(1)
		s.running.Go(func() { s.keep(ctx, c, sync.OnceFunc(tried.Done)) })
	}
	tried.Wait()
	return s
}

func (s *stations) close() {
	s.stop()
	s.running.Wait()
}

// keep connects again whenever the connection ends.
func (s *stations) keep(ctx context.Context, c *stationClient, tried func()) {
	defer tried()
	for ; ctx.Err() == nil; _ = sleep.For(ctx, redialPause) {
		dialling, cancel := context.WithTimeout(ctx, stationPatience)
		conn, err := s.Dial(dialling, c.address)
		if cancel(); err != nil {
			tried()
			continue
		}
		channel := link.NewChannel(conn, s.gap, s.fleet, c.verifiers)
		c.channel.Store(channel)
		tried()
		connected, ended := context.WithCancel(ctx)
		go func() { channel.Listen(conn); ended() }()
		for sleep.For(connected, s.patience/20) == nil {
			channel.GiveUp(s.patience)
		}
		c.channel.Store(nil)
		channel.End(link.ErrUnheard)
		_ = conn.Close()
	}
}

// wayOut is about how long an order takes to reach its last station.
func (g *Generator) wayOut() time.Duration {
	if g.stations == nil {
		return 0
	}
	return g.stations.gap
}

// having returns the stations of some targets. It may pass over those with only spares.
func (s *stations) having(targets []api.Target, spares bool) []*stationClient {
	found := make([]*stationClient, 0, 4)
	for i := range targets {
		if c := s.of[targets[i].ID]; (spares || !targets[i].Spare) && !slices.Contains(found, c) {
			found = append(found, c)
		}
	}
	return found
}

// prepare has the stations of some verifiers connect to them.
func (s *stations) prepare(j job, verifiers []api.Likely) {
	order := preparing(j, verifiers)
	for _, c := range s.having(order.Challenge.Verifiers, true) {
		c.Give(order, ignore)
	}
}

// visit plays a job at each station of its challenge, and joins the results. It may pass over those with only spares.
func (s *stations) visit(ctx context.Context, challenge *api.Challenge, j job, spares bool) (measured, error) {
	began, visited := link.Now(), s.having(challenge.Verifiers, spares)
	all := measured{
		Submissions: []api.Submission{{Token: challenge.Token, Reports: make([][]byte, 0, len(challenge.Verifiers))}},
		Links:       make([]history.Link, 0, len(challenge.Verifiers)),
	}
	replies, err := ask(ctx, j.order(challenge), visited...)
	for i, r := range replies {
		switch part, err := r.read(s.fleet); {
		case err == nil:
			all.join(part)
		case errors.Is(err, link.ErrUnheard):
			all.unheard = append(all.unheard, visited[i].verifiers...)
		case !errors.Is(err, errAway):
			return all, err
		}
	}
	all.Crossed = link.Now() - began - all.Took
	return all, err
}

func (m *measured) join(part measured) {
	m.Submissions[0].Reports = append(m.Submissions[0].Reports, part.Submissions[0].Reports...)
	m.Links, m.Copies = append(m.Links, part.Links...), part.Copies
	if part.Took > m.Took {
		m.VerifierMs, m.ProverMs = part.VerifierMs, part.ProverMs
	}
	m.QueuedMs, m.FlightMs, m.Took = max(m.QueuedMs, part.QueuedMs), max(m.FlightMs, part.FlightMs), max(m.Took, part.Took)
}
