package verifier

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"regioncheck/api"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/beat"
	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/verifier/stamp"
	"regioncheck/internal/verifier/websocket"
)

const (
	// exchangeLife is the longest an exchange stays open, on a map not slowed.
	exchangeLife = 3 * time.Second
	// agreement is how close two round trips must be to spare the third probe. It
	// is the most that this can add to a bound: 6 km.
	agreement = 60 * time.Microsecond
	// probeBudget is how long an exchange may grow by the probes for a marginal
	// proof. It is what the usual three take from 700 km.
	probeBudget = 20 * time.Millisecond
	// The limits bound memory. A hello beyond them is told busy. The second
	// allows for 60,000 exchanges a second.
	maxOpen       = 1 << 16
	maxRemembered = 1_800_000
	// loopConnections is how many a loop works on: half a second of a full one's, on a map not slowed.
	loopConnections = 2048
	// loopIdle is how many connections a loop keeps waiting for their hello: 160 MiB, and 3 s of what it can open.
	loopIdle = 8192
	// Once a connection has waited longQueue for its handshake, coordinators are told to send fewer. It is still served
	// unless it has waited longestQueue. That gives them time to react, and is less than a prover waits.
	longQueue    = 20 * time.Millisecond
	longestQueue = 150 * time.Millisecond
	// lingering is how long a pass is remembered past its end, for the roll call of a last-minute submission.
	lingering = 100 * time.Millisecond
	// forgetBatch bounds the work of forgetting passes at one look.
	forgetBatch = 4096
	// expireBatch is about the most exchanges that run out of time together.
	expireBatch = 128
)

// engine is the verifier's side of every exchange. It has no socket and no
// timer: packets and ticks go in, and an outbox of work comes out. Until an address
// has answered a probe, each packet gets one reply at most, and none is longer than
// a hello. So a forged source address is never sent more than was sent in its name.
type engine struct {
	clock stamp.Clock
	// checkTick is Verifier.checkTick.
	checkTick func(*beat.Status)
	// These are exchangeLife, agreement and probeBudget, on this map.
	life, agreement, budget time.Duration
	// These limits on browsers' connections are fields so that tests can change them. Only mostKept is for all loops together.
	mostWorking, mostIdle, mostKept  int
	idleLife, keptLife, longestQueue time.Duration
	connections                      websocket.Counts
	// unfiltered says that the kernel refuses the filter of stamp.Stream.DropBareAcks.
	unfiltered bool
	// wake asks for one call of tick, in place of any that was asked for before.
	wake func(after time.Duration)
	// untold is set after a stall, until a beat has been made for every account.
	untold atomic.Bool

	mu        sync.Mutex
	now       time.Duration // of the latest reading
	watch     watch
	load      load
	tickAfter time.Duration     // as given to wake, or never once that tick has come
	pacing    [mostWorkers]bool // a worker will turn soon, packets or none, and so does for ticks
	counts    counts
	// submittable is until when a prover could submit a report of any account's.
	submittable time.Duration

	accounts []*account // one for each cell
	spare    []*exchange
	refused  [4096]refusal // the latest, by the end of the challenge's id
}

// refusal is by when a challenge was told busy.
type refusal struct {
	challenge wire.ChallengeID
	at        time.Duration
}

// counts are totals for all cells.
type counts struct {
	begun, busy, stale, badPasses, pings, junk uint64
	reports                                    [wire.Unchecked + 1]uint64 // by status
	stamps                                     stampCounts
}

func newEngine(slowdown float64, workers int, clock stamp.Clock, wake func(time.Duration)) *engine {
	return &engine{
		clock: clock, wake: wake, tickAfter: never,
		mostWorking: loopConnections, mostIdle: loopIdle, idleLife: api.IdleLife, keptLife: KeptLife, longestQueue: longestQueue,
		life:      time.Duration(float64(exchangeLife) * max(1, slowdown)),
		agreement: time.Duration(float64(agreement) * max(1, slowdown)),
		budget:    time.Duration(float64(probeBudget) * max(1, slowdown)),
		watch:     watch{last: clock()},
		load:      load{workers: workers, alwaysCarry: alwaysCarry},
		checkTick: func(*beat.Status) {},
	}
}

// look reads the clocks, and forgets passes that have expired. The argument is
// when the caller's work arrived.
func (e *engine) look(due time.Duration) {
	if every := e.lookEvery(); every != never {
		due = min(due, e.watch.last.After+every)
	}
	r := e.clock()
	if e.watch.observe(r, due) {
		e.untold.Store(true)
		for _, a := range e.accounts {
			a.untold = true
			a.urgeBeat()
		}
	}
	e.now = r.After
	e.load.advance(e.now)
	for _, a := range e.accounts {
		a.spent.forget(e.now, forgetBatch)
	}
}

// receive takes packets in their order of arrival, all from UDP or all from browsers.
func (e *engine) receive(in []stamp.Datagram, out *outbox) {
	e.mu.Lock()
	defer e.mu.Unlock()
	browsers := len(in) > 0 && in[0].Stream != 0
	e.look(e.firstDue(in))
	if !browsers {
		e.expire(out)
	}
	for i := range in {
		d := &in[i]
		switch p, err := wire.ParsePacket(d.Data); {
		case err == nil && p.Kind == wire.KindHello:
			e.hello(&p, d.Path, d.At, out)
		case err == nil && p.Kind == wire.KindAnswer:
			e.answer(&p, d, out)
		case err == nil && p.Kind == wire.KindOpening:
			e.takeOpening(&p, d.Path, out)
		case e.answerRollCall(d, out):
		default:
			e.counts.junk++
		}
	}
	if browsers {
		e.keepTicking()
	}
}

// firstDue returns since when the verifier has had packets to serve.
//
// A datagram can be read from the moment of its stamp. A stream's bytes cannot: their sender can hold them back after they
// are stamped, in TLS's buffer or behind a missing segment. So those count only in an open exchange, when the clocks are
// read every tickEvery and no stamp can fake a stall.
func (e *engine) firstDue(in []stamp.Datagram) time.Duration {
	for i := range in {
		d := &in[i]
		if d.Stream == 0 {
			return d.At
		}
		if _, id, ok := wire.Peek(d.Data); ok && e.exchangeWith(d.Path, id) != nil {
			return d.At
		}
	}
	return never
}

func (e *engine) hello(p *wire.Packet, from peer, arrived time.Duration, out *outbox) {
	// A queue makes provers repeat themselves, and replying twice would lengthen it.
	recent := &e.refused[binary.BigEndian.Uint16(p.Challenge[len(p.Challenge)-2:])%uint16(len(e.refused))]
	if recent.challenge == p.Challenge && arrived < recent.at {
		return
	}
	refuse := func(why wire.Refusal, count *uint64) {
		*count++
		out.send(from, wire.Packet{Kind: wire.KindRefusal, Challenge: p.Challenge, Refusal: why}, false)
	}
	if p.SubjectKey == (sig.PublicKey{}) { // a coordinator's ping
		refuse(wire.BadPass, &e.counts.pings)
		return
	}
	a, pass := e.openPass(p)
	if a == nil || e.now >= pass.Deadline {
		refuse(wire.BadPass, &e.counts.badPasses)
		return
	}
	if x := a.open[p.Challenge]; x != nil {
		if x.timing() && x.peer == from {
			x.repeat(arrived, out)
		}
		return
	}
	if spent := a.spent.find(p.Challenge, e.now); spent != nil {
		if !a.sendReport(from, p.Challenge, spent, out) {
			refuse(wire.Busy, &e.counts.stale)
		}
		return
	}
	e.load.asked(a.share, arrived)
	admitted := from.Stream != 0 // a browser was, before its connection was read
	if a.stopping || !e.hasRoom(a) || !admitted && !e.load.admit(a.share, e.now, e.now-arrived, pass.Priority) {
		*recent = refusal{p.Challenge, e.now + min(e.now-arrived, stallLimit)} // It leaves after its batch, which takes about as long as the queue.
		if arrived < e.watch.stalledUntil {
			refuse(wire.Busy, &e.counts.stale) // beats leave these out, since they say nothing of the load
			return
		}
		a.refused++
		refuse(wire.Busy, &e.counts.busy)
		return
	}

	if len(e.spare) == 0 {
		e.spare = append(e.spare, new(exchange))
	}
	x := e.spare[len(e.spare)-1]
	e.spare = e.spare[:len(e.spare)-1]
	*x = exchange{account: a, pass: pass, peer: from, began: e.now, faults: e.watch.faults, tell: p.WantStatus, probes: x.probes[:0]}
	x.spare = e.hasTimeToSpare(a)
	if x.spare {
		x.wanted = min(p.Wanted, wire.MaxWanted)
	}
	x.prove(p)
	x.mayCarry = pass.Carry && p.MayCarry
	a.open[p.Challenge] = x
	a.timeouts.add(e.now+e.life, p.Challenge)
	a.begun++
	a.share.begun++
	e.counts.begun++
	if !pass.Test {
		a.stayAwake(endOf(pass))
		e.submittable = max(e.submittable, endOf(pass))
	}
	e.probe(x, out)
}

func (e *engine) hasTimeToSpare(a *account) bool {
	return e.load.fullness(a.share, e.load.busy()) < spareLoad
}

// endOf returns when a pass's challenge has expired. A slot's deadline is counted from the last beat, which may have been a
// whole rest old. To forget its exchange by then would give a later pass of the same slot a second one.
func endOf(pass wire.Pass) time.Duration {
	if pass.SignDeadline {
		return pass.Deadline + beat.RestInterval
	}
	return pass.Deadline
}

func (e *engine) answer(p *wire.Packet, d *stamp.Datagram, out *outbox) {
	from, arrived := d.Path, d.At
	x := e.exchangeWith(from, p.Challenge)
	if x == nil {
		e.repeatReport(from, p.Challenge, out)
		return
	}
	if x.opening() {
		if !x.ended {
			x.sendDemand(out)
		}
		return
	}
	n := int(p.Number) - 1
	if x.ended || n > x.answered || x.probes[n].nonce != p.Nonce {
		return
	}
	if n < x.answered {
		x.repeat(arrived, out)
		return
	}
	x.probes[n].arrived, x.probes[n].signature = arrived, p.Signature
	x.probes[n].lost = e.watch.last.LostSince(x.drawn)
	e.counts.stamps.add(from.Stream != 0, x.probes[n].stamped, d.Stamped)
	if x.answered++; x.data != nil && n == 0 {
		x.data.choose(x.probes[0].trip(), e.budget)
	}
	if x.pass.TimeTCP {
		x.tcpMicros = d.TCPMicros
	}
	if x.patient() && !e.hasTimeToSpare(x.account) {
		x.spare, x.wanted = false, 0
	}
	hurried := x.answered >= 2 && x.pass.Carry && from.Stream == 0 && e.load.behind(e.now-arrived)
	if hurried || x.over(p, e.agreement, e.budget) || e.watch.voids(x.faults) != 0 {
		e.finishTiming(x, out)
		return
	}
	e.probe(x, out)
}

func (e *engine) probe(x *exchange, out *outbox) {
	if x.draw(e.watch.last); x.tell && x.data == nil {
		x.progress = x.status(e.agreement)
	}
	out.send(x.peer, x.outstanding(), true)
	if x.pass.TimeTCP {
		out.timeTCPOnLast()
	}
	// A probe that has to be asked for again is a slow answer, so one that is counted goes twice.
	if x.data != nil && x.data.limit > 0 && x.answered > 0 {
		out.repeatLast()
	}
}

// departed takes the times at which probes left.
func (e *engine) departed(packets []stamp.Datagram) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for i := range packets {
		d := &packets[i]
		if !d.Timed {
			continue
		}
		p, _ := wire.ParsePacket(d.Data)
		for _, a := range e.accounts {
			if x := a.open[p.Challenge]; x != nil && x.timing() && x.probes[x.answered].nonce == p.Nonce {
				sent := &x.probes[x.answered]
				sent.left, sent.sent, sent.stamped = d.At, true, d.Stamped
			}
		}
	}
}

func (e *engine) end(x *exchange, out *outbox) {
	x.ended = true
	x.carry = x.mayCarry && e.load.tooBusyToCheck(&x.pass)
	x.outcome = outcome{status: e.watch.voids(x.faults), addr: x.peer.Remote.Addr().As16(), reachable: x.answered > 0, data: x.data != nil}
	x.outcome.tcpMicros = x.tcpMicros
	if x.data != nil {
		x.outcome.limit, x.outcome.slow = x.data.limit, x.data.slow
	}
	out.ended = append(out.ended, x)
}

// conclude takes back out's ended exchanges once they are settled, and puts
// their reports in their place. If a fault since their end has voided any, it
// changes their outcomes instead, and returns false to have them signed again.
func (e *engine) conclude(out *outbox) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.look(never)
	standing := true
	for _, x := range out.ended {
		if void := e.watch.voids(x.faults); void != 0 && x.outcome.status.Timed() {
			x.outcome.status, x.outcome.rtt, standing = void, 0, false
		}
	}
	if !standing {
		return false
	}
	for _, x := range out.ended {
		a, id := x.account, x.pass.Challenge
		spent := a.spent.add(x, endOf(x.pass)+lingering)
		if x.mayCarry && x.outcome.status == wire.Measured {
			e.load.optional++
		}
		if !x.silent {
			a.sendReport(x.peer, id, spent, out)
		}
		e.load.reported(e.now - x.began)
		e.counts.reports[x.outcome.status]++
		delete(a.open, id)
	}
	e.spare, out.ended = append(e.spare, out.ended...), out.ended[:0]
	return true
}

// repeatReport is for an answer that shows that a report was lost. A report is longer than an answer, so it goes only
// to an address that is known to be real, and only a few times: a carrier's NAT lets many answer from one address.
func (e *engine) repeatReport(to peer, id wire.ChallengeID, out *outbox) {
	for _, a := range e.accounts {
		spent := a.spent.find(id, e.now)
		if spent == nil {
			continue
		}
		if o, _ := a.spent.outcomeOf(spent); o != nil && o.reachable && o.addr == to.Remote.Addr().As16() {
			if spent.shelved || spent.maySend(to) { // sendReport counts the former
				a.sendReport(to, id, spent, out)
			}
			return
		}
	}
}

// sendReport returns false for an unchecked report that is no longer kept, or if the address may be forged: it is longer than a hello.
func (a *account) sendReport(to peer, id wire.ChallengeID, spent *spentPass, out *outbox) bool {
	o, kept := a.spent.outcomeOf(spent)
	if o == nil {
		return false
	}
	var carried *wire.Carried
	if kept != nil {
		if to.Stream == 0 && o.addr != to.Remote.Addr().As16() {
			return false
		}
		if !spent.maySend(to) {
			return false
		}
		carried = &kept.Carried
	}
	var buffer [wire.MaxReply]byte
	out.send(to, wire.Packet{Kind: wire.KindReport, Challenge: id, Report: o.report(a.name, a.run, carried).Append(buffer[:0])}, false)
	return true
}
