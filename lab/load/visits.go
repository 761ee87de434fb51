package load

import (
	"context"
	"errors"
	"net"
	"net/rpc"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/sleep"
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
	of       map[string]*stationClient
	patience time.Duration
	stop     context.CancelFunc
	running  sync.WaitGroup
}

// stationClient holds nil while it is not connected.
type stationClient struct{ atomic.Pointer[rpc.Client] }

// connect returns once each station has been tried. One that is not up yet is tried again.
func (config Stations) connect(slow float64) *stations {
	ctx, stop := context.WithCancel(context.Background())
	s := &stations{of: map[string]*stationClient{}, patience: time.Duration(float64(stationPatience) * slow), stop: stop}
	byAddress := map[string]*stationClient{}
	var tried sync.WaitGroup
	for verifier, address := range config.Of {
		if byAddress[address] == nil {
			c := new(stationClient)
			byAddress[address] = c
			tried.Add(1)
			s.running.Go(func() { c.keep(ctx, config, address, sync.OnceFunc(tried.Done)) })
		}
		s.of[verifier] = byAddress[address]
	}
	tried.Wait()
	return s
}

func (s *stations) close() {
	s.stop()
	s.running.Wait()
}

// keep connects again whenever the connection ends.
func (c *stationClient) keep(ctx context.Context, config Stations, address string, tried func()) {
	defer tried()
	for ; ctx.Err() == nil; _ = sleep.For(ctx, redialPause) {
		dialling, cancel := context.WithTimeout(ctx, stationPatience)
		conn, err := config.Dial(dialling, address)
		if cancel(); err != nil {
			tried()
			continue
		}
		stream := joinWrites(conn)
		client := rpc.NewClient(stream)
		c.Store(client)
		tried()
		select {
		case <-stream.ended:
		case <-ctx.Done():
		}
		c.Store(nil)
		_ = client.Close()
	}
}

// prepare has the stations of some verifiers connect to them.
func (s *stations) prepare(j job, verifiers []api.Likely) {
	var told []*stationClient
	for _, v := range verifiers {
		if c := s.of[v.ID]; !slices.Contains(told, c) {
			if client := c.Load(); client != nil {
				client.Go("Station.Prepare", Preparing{verifiers, j}, new(bool), make(chan *rpc.Call, 1))
			}
			told = append(told, c)
		}
	}
}

// visit plays a job at each station of its challenge, and joins the results. It may pass over those with only spares.
func (s *stations) visit(ctx context.Context, challenge *api.Challenge, j job, spares bool) (measured, error) {
	began := time.Now()
	all := measured{Submissions: []api.Submission{{Token: challenge.Token}}}
	bare := *challenge
	bare.Token = "" // No station needs it, and it would cross each link twice.
	var visited []*stationClient
	done, open := make(chan *rpc.Call, len(challenge.Verifiers)), map[*rpc.Call]*stationClient{}
	for _, target := range challenge.Verifiers {
		if c := s.of[target.ID]; (spares || !target.Spare) && !slices.Contains(visited, c) {
			if client := c.Load(); client != nil {
				open[client.Go("Station.Measure", Visit{&bare, j}, new(Visited), done)] = c
			}
			visited = append(visited, c)
		}
	}
	patience := time.NewTimer(s.patience)
	defer patience.Stop()
awaiting:
	for range len(open) {
		select {
		case call := <-done:
			if failure, ok := errors.AsType[rpc.ServerError](call.Error); ok {
				return all, failure
			} else if call.Error == nil {
				all.join(call.Reply.(*Visited).Measured)
				delete(open, call)
			}
		case <-patience.C:
			break awaiting
		case <-ctx.Done():
			return all, ctx.Err()
		}
	}
	for _, silent := range open {
		for _, target := range challenge.Verifiers {
			if s.of[target.ID] == silent {
				all.unheard = append(all.unheard, target.ID)
			}
		}
	}
	all.Crossed = time.Since(began) - all.Took
	return all, nil
}

func (m *measured) join(part measured) {
	m.Submissions[0].Reports = append(m.Submissions[0].Reports, part.Submissions[0].Reports...)
	m.Links, m.Copies = append(m.Links, part.Links...), part.Copies
	if part.Took > m.Took {
		m.VerifierMs, m.ProverMs = part.VerifierMs, part.ProverMs
	}
	m.QueuedMs, m.FlightMs, m.Took = max(m.QueuedMs, part.QueuedMs), max(m.FlightMs, part.FlightMs), max(m.Took, part.Took)
}
