package verifier

import (
	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/verifier/stamp"
)

// outbox collects the work that the engine leaves to its caller, to be done
// without the engine's lock.
type outbox struct {
	packets []stamp.Datagram
	ended   []*exchange // to be settled
	buffer  []byte      // holds the packets' data
}

func (o *outbox) send(to peer, p wire.Packet, timed bool) {
	o.add(to, p.Append(o.buffer), timed)
}

// add takes the buffer with one more packet appended.
func (o *outbox) add(to peer, grown []byte, timed bool) {
	start := len(o.buffer)
	o.buffer = grown
	o.packets = append(o.packets, stamp.Datagram{Path: to, Data: o.buffer[start:], Timed: timed})
}

// sent empties the packets and keeps their memory.
func (o *outbox) sent() { o.packets, o.buffer = o.packets[:0], o.buffer[:0] }
