package verifier

const (
	// stampsMemory is about how many round trips over UDP decide whether stamps are missing.
	stampsMemory = 16
	// Stamps are reported as missing once missingShare of those round trips had none, and until that share has halved.
	missingShare = 0.6
)

// stampCounts is how round trips were timed. Those that are timed by the clock include the verifier's own delays, so a
// host that gives no usable stamps confirms fewer honest provers, and its operator must be told.
type stampCounts struct {
	udp, websocket tripCounts
	clockedShare   float64 // lately, over UDP
	missing        bool
}

type tripCounts struct{ stamped, clocked uint64 }

// add counts a round trip, given which of its ends had a stamp. Over WebSocket only the arrival can.
func (c *stampCounts) add(websocket, left, arrived bool) {
	switch {
	case websocket && arrived:
		c.websocket.stamped++
	case websocket:
		c.websocket.clocked++
	case left && arrived:
		c.udp.stamped++
		c.clockedShare -= c.clockedShare / stampsMemory
	default:
		c.udp.clocked++
		c.clockedShare += (1 - c.clockedShare) / stampsMemory
	}
	c.missing = c.clockedShare >= missingShare || c.missing && c.clockedShare >= missingShare/2
}
