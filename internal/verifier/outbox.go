package verifier

import (
	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/verifier/stamp"
)

// outbox collects the work that the engine leaves to its caller, to be done
// without the engine's lock.
type outbox struct {
	packets []stamp.Datagram
	twice   []int       // the packets that go again once they have left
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

// repeatLast has a copy follow the last packet. It is not in the same write, where it could overtake the one that is timed.
func (o *outbox) repeatLast() { o.twice = append(o.twice, len(o.packets)-1) }

// timeTCPOnLast has TCP measure the last packet's round trip too. With fewer samples than the key, TCP's time would keep more
// of the jitter, and that would hide a proxy's gap.
func (o *outbox) timeTCPOnLast() { o.packets[len(o.packets)-1].TimesTCP = true }

// sent leaves only the copies that are now due, and keeps the memory.
func (o *outbox) sent() {
	for i, first := range o.twice {
		o.packets[i] = stamp.Datagram{Path: o.packets[first].Path, Data: o.packets[first].Data}
	}
	o.packets = o.packets[:len(o.twice)]
	o.twice = o.twice[:0]
	if len(o.packets) == 0 {
		o.buffer = o.buffer[:0]
	}
}
