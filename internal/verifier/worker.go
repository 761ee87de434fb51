package verifier

import (
	"runtime"
	"time"

	"regioncheck/internal/verifier/stamp"
)

// While packets keep coming, settleBatch ended exchanges may wait for their reports, but only for settleEvery. In a flood
// of hellos that are refused, a batch would take longer to fill than provers wait. See journal/cells.md.
const settleBatch, settleEvery = 32, 5 * time.Millisecond

// worker carries packets between one socket and the engine, on one core. The
// kernel stamps packets as they come and go, so the time that they spend waiting
// for it is in no round trip.
type worker struct {
	number int
	engine *engine
	socket *stamp.Socket

	due     time.Duration // when its pause ends
	out     outbox
	settler settler
}

// run serves until the socket is closed.
func (l *worker) run() {
	for pause := time.Duration(0); l.socket.Wait(pause) == nil; {
		pause = l.turn()
	}
}

// turn serves the packets that are waiting, and returns how long to pause, or 0
// to wait for the next packet.
func (l *worker) turn() time.Duration {
	began := l.socket.Now()
	settled := began
	for since := began; ; {
		in := l.socket.Read()
		if since == began && len(in) > 0 {
			l.engine.starved(max(0, began-max(l.due, in[0].At)))
		}
		l.engine.receive(in, &l.out)
		l.giveWay()
		if len(l.out.packets) > 0 {
			l.socket.Write(l.out.packets)
			l.engine.departed(l.out.packets)
			l.out.sent()
		}
		more := len(in) == stamp.BatchSize
		if !more || len(l.out.ended) >= settleBatch || l.socket.Now()-settled >= settleEvery {
			l.settler.settle(l.engine, &l.out)
			l.socket.Send(l.out.packets)
			l.out.sent()
			settled = l.socket.Now()
		}
		now := l.socket.Now()
		l.engine.worked(now-since, len(in))
		l.giveWay()
		if !more {
			pause := l.engine.rest(l.number, now-began)
			l.due = now + pause
			return pause
		}
		since = now
	}
}

// giveWay lets a beat tell of a stall before the backlog is served, and so before
// a prover can submit a report that the stall held up.
func (l *worker) giveWay() {
	if l.engine.untold.Load() {
		runtime.Gosched()
	}
}
