package verifier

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
