package verifier

import (
	"log/slog"
	"sync"
	"time"

	"regioncheck/internal/verifier/stamp"
)

const (
	// stampsMemory is about how many round trips on one transport decide whether stamps are missing.
	stampsMemory = 16
	// Stamps are reported as missing once missingShare of those round trips had none, and until that share has halved.
	missingShare = 0.6
)

// stampCounts is how round trips were timed. Those that are timed by the clock include the verifier's own delays, so a
// host that gives no usable stamps confirms fewer honest provers, and its operator must be told.
type stampCounts struct {
	udp, websocket             tripCounts
	latelyUDP, latelyWebSocket lately
}

type tripCounts struct{ stamped, clocked uint64 }

// lately is how one transport's latest round trips were timed.
type lately struct {
	clockedShare float64
	missing      bool
}

// add counts a round trip, given which of its ends had a stamp. Over WebSocket only the arrival can.
func (c *stampCounts) add(websocket, left, arrived bool) {
	counts, l := &c.udp, &c.latelyUDP
	if websocket {
		counts, l = &c.websocket, &c.latelyWebSocket
	}
	if arrived && (left || websocket) {
		counts.stamped++
		l.clockedShare -= l.clockedShare / stampsMemory
	} else {
		counts.clocked++
		l.clockedShare += (1 - l.clockedShare) / stampsMemory
	}
	l.missing = l.clockedShare >= missingShare || l.missing && l.clockedShare >= missingShare/2
}

// missing reports whether the host is costing provers their stamps. Over WebSocket that can only be so if it refuses
// socket filters. Otherwise it is the provers' own doing.
func (c *stampCounts) missing(unfiltered bool) bool {
	return c.latelyUDP.missing || unfiltered && c.latelyWebSocket.missing
}

// A stampReport tells the operator whether the kernel's stamps are in use. A host that is in doubt is told of before any
// prover has paid for it. It is safe for concurrent use.
type stampReport struct {
	doubtHost func() error // or nil

	mu     sync.Mutex
	polled time.Time
	doubt  error  // as of then
	logged string // the cause that the log last gave, or "" while stamps are used
}

// usualCauses are why round trips can lack stamps on a host that is not in doubt.
const usualCauses = "a kernel without SO_TIMESTAMPING, net.core.tstamp_allow_data=0, packets that come through a tunnel or a bridge, " +
	"an ingress or clsact qdisc, IPsec, nfqueue, an eBPF program on tcx, or a full receive buffer"

// update takes whether recent round trips lacked stamps, and returns whether the verifier goes without. It logs each change.
func (r *stampReport) update(tripsLack bool, log *slog.Logger) (unstamped bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.doubtHost != nil && time.Since(r.polled) >= stamp.InspectEvery {
		r.polled = time.Now()
		r.doubt = r.doubtHost()
	}
	cause := ""
	if r.doubt != nil {
		cause = r.doubt.Error()
	} else if tripsLack {
		cause = usualCauses
	}
	switch cause {
	case r.logged:
	case "":
		log.Info("packets have kernel stamps again")
	default:
		log.Warn("packets have no kernel stamps that can be used, so round trips are longer and fewer honest provers are confirmed", "cause", cause)
	}
	r.logged = cause
	return cause != ""
}
