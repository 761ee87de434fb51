package verifier

import (
	"slices"

	"regioncheck/internal/protocol/beat"
	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/verifier/stamp"
)

// answerRollCall reports whether the datagram is a coordinator's call. The clocks have been read since it arrived, so the
// answer tells of any stall before the call, as a beat would.
func (e *engine) answerRollCall(d *stamp.Datagram, out *outbox) bool {
	p, ok := wire.ParseRollPacket(d.Data, wire.KindRollCall)
	if !ok || d.Stream != 0 {
		return false
	}
	caller := slices.IndexFunc(e.accounts, func(a *account) bool { return a.rollKey.Made(d.Data) })
	if caller < 0 {
		return false
	}
	a := e.accounts[caller]
	status := beat.Status{Clock: e.now, StalledUntil: e.stalledUntil(a), Busy: e.load.steadyBusy(a.share)}
	e.checkTick(&status)
	p.Kind = wire.KindPresent
	p.StalledUntil = status.StalledUntil
	p.Clock = e.now
	p.Began = 0
	if spent := a.spent.find(p.Challenge, e.now); spent != nil {
		p.Began = spent.began
	}
	out.add(d.Path, a.rollKey.Append(out.buffer, p), false)

	if status.Interval() < a.beatInterval { // Admission should hear of a rush before an idle verifier's next beat.
		a.beatInterval = status.Interval()
		a.urgeBeat()
	}
	return true
}
