package verifier

import (
	"context"
	"sync/atomic"

	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/verifier/stamp"
	"regioncheck/internal/verifier/webtransport"
)

var sessions atomic.Uint64

// serveSession runs one exchange over WebTransport. Its handshake is not counted as load.
func (e *engine) serveSession(ctx context.Context, session webtransport.Session) {
	var (
		number  = 1<<63 | sessions.Add(1)
		out     outbox
		settler settler
		probe   []stamp.Datagram // that has been sent, and whose departure the engine has not been told
	)
	for range 64 {
		in, err := session.Receive(ctx)
		if err != nil {
			return
		}
		if left := session.Left(); probe != nil && left != 0 {
			probe[0].At = left
			e.departed(probe)
		}
		probe, in.Stream = nil, number
		e.receive([]stamp.Datagram{in}, &out)
		settler.settle(e, &out)
		for _, d := range out.packets {
			if kind, _, _ := wire.Peek(d.Data); kind == wire.KindProbe && d.Timed {
				d.Data = append([]byte(nil), d.Data...)
				probe = []stamp.Datagram{d}
				session.Mark()
			}
			if session.SendDatagram(d.Data) != nil {
				return
			}
		}
		out.sent()
	}
}
