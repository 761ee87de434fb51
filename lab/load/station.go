package load

// A real link between hosts adds to every round trip. So a host with verifiers is a station: it plays the prover's end
// of their exchanges, and only challenges and reports cross the real link.

import (
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"regioncheck/internal/pki/identity"
	"regioncheck/lab/link"
)

// stationAddress is where verifiers see provers. It is the same on every host, as one prover's must be.
var stationAddress = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// Station plays, for generators on other hosts, the exchanges with this host's verifiers.
type Station struct {
	lines    *lines
	listener net.Listener
	originNs atomic.Int64
}

// ServeStation serves the listener until Close. The lines run on those cores, or else one runs anywhere.
func ServeStation(listener net.Listener, fleet *link.Fleet, here []string, cpus []int) (*Station, error) {
	lines, err := startLines(link.PoolConfig{Fleet: fleet, Only: here, SourceIP: stationAddress, CPUs: orAnyCPU(cpus)})
	if err != nil {
		return nil, err
	}
	s := &Station{lines: lines, listener: listener}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				_, _ = identity.PeerOf(conn)               // or the listener counts it as a stranger's
				_ = lines.ServeHost(conn, s.originNs.Load) // The generator connects again.
			}()
		}
	}()
	return s, nil
}

// Begin says what the history's times count from, on this host's clock.
func (s *Station) Begin(origin time.Time) { s.originNs.Store(origin.UnixNano()) }

// LinkPIDs returns the ids of its lines' processes.
func (s *Station) LinkPIDs() []int { return s.lines.PIDs() }

// Close stops it.
func (s *Station) Close() {
	_ = s.listener.Close()
	s.lines.Close()
}
