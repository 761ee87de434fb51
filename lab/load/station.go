package load

// A real link between hosts adds to every round trip. So a host with verifiers is a station: it plays the prover's end
// of their exchanges, and only challenges and reports cross the real link.

import (
	"context"
	"net"
	"net/netip"
	"net/rpc"
	"slices"
	"sync/atomic"
	"time"

	"regioncheck/api"
	"regioncheck/internal/protocol/wire"
	"regioncheck/lab/link"
)

// stationAddress is where verifiers see provers. It is the same on every host, as one prover's must be.
var stationAddress = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// Station plays, for generators on other hosts, the exchanges with this host's verifiers.
type Station struct {
	lines    *lines
	here     []string
	listener net.Listener
	originNs atomic.Int64
}

// Visit is one prover's call on a station.
type Visit struct {
	Challenge *api.Challenge
	Job       job
}

// Preparing is a browser's call ahead of its visit.
type Preparing struct {
	Verifiers []api.Likely
	Job       job
}

// Visited is what it earned there.
type Visited struct{ Measured measured }

// ServeStation serves the listener until Close. The lines run on those cores, or else one runs anywhere.
func ServeStation(listener net.Listener, fleet *link.Fleet, here []string, cpus []int) (*Station, error) {
	lines, err := startLines(link.PoolConfig{Fleet: fleet, Only: here, SourceIP: stationAddress, CPUs: orAnyCPU(cpus)})
	if err != nil {
		return nil, err
	}
	s, server := &Station{lines: lines, here: here, listener: listener}, rpc.NewServer()
	_ = server.Register(s) // fails only if Measure has the wrong form
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go server.ServeConn(joinWrites(conn))
		}
	}()
	return s, nil
}

// Begin says what the history's times count from, on this host's clock.
func (s *Station) Begin(origin time.Time) { s.originNs.Store(origin.UnixNano()) }

// Measure is called by generators.
func (s *Station) Measure(v Visit, out *Visited) (err error) {
	v.Job.OriginNs = s.originNs.Load()
	if out.Measured, err = s.lines.play(context.Background(), v.Challenge, v.Job); err != nil {
		return err
	}
	reports := &out.Measured.Submissions[0].Reports
	*reports = slices.DeleteFunc(*reports, func(b []byte) bool {
		r, _ := wire.ParseReport(b) // the session has accepted it
		return !slices.Contains(s.here, r.Verifier)
	})
	return nil
}

// Prepare is called by generators.
func (s *Station) Prepare(p Preparing, _ *bool) error {
	s.lines.prepare(p.Job, p.Verifiers)
	return nil
}

// LinkPIDs returns the ids of its lines' processes.
func (s *Station) LinkPIDs() []int { return s.lines.PIDs() }

// Close stops it.
func (s *Station) Close() {
	_ = s.listener.Close()
	s.lines.Close()
}
