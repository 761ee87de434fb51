package rpc

import (
	"errors"
	"math"
	"os"
	"slices"
	"time"

	"regioncheck/internal/ledger/placement"
)

const (
	// leastInFlight is two records, so that the reader does not delay its acknowledgement.
	leastInFlight = 2 * record
	paceEvery     = time.Millisecond
	// paceMemory is how long bytes count towards a connection's rate.
	paceMemory = 500 * time.Millisecond
)

// A pace bounds what a connection has on its way. TCP alone sends a whole page at once if the link was wide a moment ago,
// and heartbeats then wait behind it.
type pace struct {
	roundTrip placement.Least
	rate      float64 // bytes a second
	at        time.Time
}

// room takes bytes that are about to be sent, and returns how many earlier ones may still be unacknowledged.
// That is enough for twice the rate of late, so a long route costs little. The sender sees an acknowledgement
// up to paceEvery late, which on a short route is most of the round trip.
func (p *pace) room(now time.Time, roundTrip time.Duration, bytes int) int {
	p.rate, p.at = p.rate*math.Exp(-now.Sub(p.at).Seconds()/paceMemory.Seconds())+float64(bytes)/paceMemory.Seconds(), now
	return leastInFlight + int(2*p.rate*(p.roundTrip.Note(now, roundTrip)+paceEvery).Seconds())
}

// WritePaced is Write for a large frame that must fill no queue on its way.
func (c *Conn) WritePaced(f Frame) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	deadline := time.Now().Add(writeTimeout)
	_ = c.conn.SetWriteDeadline(deadline)                                               // fails only once Write will too
	_, _ = c.buffer.Write(f.appendHeader(c.buffer.AvailableBuffer(), c.known.Active())) // The buffer keeps its first error for Flush.
	for piece := range slices.Chunk(f.Payload, record) {
		for room := c.pace.room(time.Now(), pathOf(c.conn).roundTrip, len(piece)); unacknowledged(c.conn) > room; time.Sleep(paceEvery) {
			if time.Now().After(deadline) {
				return errors.Join(os.ErrDeadlineExceeded, HangUp(c.conn))
			}
		}
		if _, err := c.buffer.Write(piece); err != nil {
			break
		}
	}
	return c.endAfter(c.buffer.Flush())
}
