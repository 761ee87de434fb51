package verifier

import (
	"regioncheck/internal/protocol/beat"
	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/verifier/stamp"
)

// answerRollCall reports whether the datagram is a coordinator's call. The clocks have been read since it arrived, so the
// answer tells of any stall before the call, as a beat would.
func (e *engine) answerRollCall(d *stamp.Datagram, out *outbox) bool {
	p, ok := wire.ParseRollPacket(d.Data, wire.KindRollCall)
	if !ok || d.Stream != 0 || !e.rollKey.Made(d.Data) {
		return false
	}
	status := beat.Status{Clock: e.now, StalledUntil: e.watch.stalledUntil, Busy: e.load.steadyBusy()}
	e.checkTick(&status)
	p.Kind = wire.KindPresent
	p.StalledUntil = status.StalledUntil
	p.Began = e.remembered[p.Challenge].began
	out.add(d.Path, e.rollKey.Append(out.buffer, p), false)

	if status.Interval() < e.beatInterval { // Admission should hear of a rush before an idle verifier's next beat.
		e.beatInterval = status.Interval()
		e.urgeBeat()
	}
	return true
}
