package link

import (
	"slices"
	"time"

	"regioncheck/api"
)

// The browser prover's patience: it leaves a verifier that is silent for so long or for patientTrips to the farthest,
// and waits quorumPatience times that while the fewest reports that can confirm depend on it.
const (
	browserPatience = 250 * time.Millisecond
	patientTrips    = 4
	quorumPatience  = 4
)

// spareKept is how many connections to a verifier a line holds for browsers that return, beyond those that they use.
const spareKept = 4

// Browser is a prover that calls over WebSocket.
type Browser struct {
	Path Path
	// Slip names the connections that it prepares, or is 0.
	Slip uint64
	// Returning says that these verifiers have lately checked it. It can resume its handshakes, and still has its
	// connection to those that had room to keep it.
	Returning bool
	// Kept has a bit for each of those, by its place in the challenge. The pool sets it.
	Kept uint16
}

// past stands for the earlier checks of all the browsers that return to one verifier. They share a session, and a few
// connections. That costs the verifier the same work as one each would, though not the same memory.
type past struct {
	session
	keeps bool // its last report came with a notice that it keeps the connection
	kept  []*stream
}

// take returns the connection that has been idle longest, or nil.
func (p *past) take() *stream {
	for len(p.kept) > 0 {
		s := p.kept[0]
		if p.kept = slices.Delete(p.kept, 0, 1); s.fd >= 0 {
			return s
		}
		p.keeps = false // It has closed one, so it may have closed all.
	}
	return nil
}

// streamTo returns the browser's connection to the verifier at that place in a challenge. It may not be open yet.
func (n *Network) streamTo(b *Browser, place int, to *member, target *api.Target) *stream {
	past := &n.past[to.index]
	if !b.Returning {
		return n.dial(to, target, b.Path.oneWay(to), session{})
	}
	if b.Kept>>place&1 == 0 {
		return n.dial(to, target, b.Path.oneWay(to), past.session)
	}
	s := past.take()
	switch {
	case !past.keeps && !to.Elsewhere && s == nil:
		return n.dial(to, target, b.Path.oneWay(to), past.session)
	case s == nil: // All are in use, so the earlier check's handshake is made up for now, over no distance.
		s = n.dial(to, target, 0, past.session)
	}
	s.ahead, s.returned = true, true
	return s
}

// release takes back a connection whose call has ended.
func (n *Network) release(s *stream) {
	past := &n.past[s.to.index]
	if s.kept && s.fd >= 0 && (s.returned || n.returning && len(past.kept) < spareKept) {
		s.call, s.kept, s.sent = nil, false, s.sent[:0]
		past.kept = append(past.kept, s)
	} else {
		s.close()
	}
}

// prepared is the connections that a browser has opened ahead of its challenge, by verifier.
type prepared struct {
	network *Network
	slip    uint64
	streams map[*member]*stream
}

// prepare keeps its connections for as long as verifiers do.
func (n *Network) prepare(b *Browser, targets []api.Target) {
	p := &prepared{n, b.Slip, map[*member]*stream{}}
	for i := range targets {
		if to := n.fleet.byID[targets[i].ID]; to != nil {
			p.streams[to] = n.streamTo(b, i, to, &targets[i])
		}
	}
	n.prepared[b.Slip] = p
	n.line.holdRelaxed(Now()+api.IdleLife, p, 0, nil)
}

// deliver closes the connections that have not been taken.
func (p *prepared) deliver(int, []byte, Time) {
	for _, s := range p.streams {
		s.close()
	}
	if p.streams = nil; p.network.prepared[p.slip] == p {
		delete(p.network.prepared, p.slip)
	}
}

// opening is a browser that waits for its handshakes, as the browser prover does before its first hello.
type opening struct {
	line    *line
	streams []*stream
	// It gives up the slow ones at usual, or at last while the quorum depends on them.
	usual, last Time
	over        bool
	waiter      *task // nil until it waits
}

// connect returns the network as one browser has it, once its connections to a challenge's verifiers are open or given
// up. It runs in a task, and the fleet must have those verifiers.
func (n *Network) connect(b *Browser, challenge *api.Challenge) *Network {
	n.returning = n.returning || b.Returning
	began, o, p := Now(), &opening{line: n.line}, n.prepared[b.Slip]
	var due, expected, bound time.Duration
	for i := range challenge.Verifiers {
		target := &challenge.Verifiers[i]
		to := n.fleet.byID[target.ID]
		due = max(due, handshakeTrips*2*b.Path.oneWay(to))
		expected, bound = max(expected, time.Duration(target.ExpectMicros)*time.Microsecond), max(bound, time.Duration(target.BoundMicros)*time.Microsecond)
		var s *stream
		if p != nil && p.streams[to] != nil && p.streams[to].usable() {
			s, p.streams[to].ahead = p.streams[to], true
			delete(p.streams, to)
		} else {
			s = n.streamTo(b, i, to, target)
		}
		s.awaited, o.streams = o, append(o.streams, s)
	}
	if p != nil {
		p.deliver(0, nil, 0)
	}
	patience := max(browserPatience, min(patientTrips*expected, 2*bound))
	o.usual, o.last = began+due+patience, began+due+quorumPatience*patience
	if o.look(); !o.over {
		n.line.holdRelaxed(o.usual, o, timeToLook, nil)
		o.waiter = n.line.task
		o.waiter.wait()
	}
	return &Network{shared: n.shared, streams: o.streams, connecting: Now() - began}
}

// The tags of an opening's parcels.
const (
	timeToLook = iota
	timeToGoOn
)

func (o *opening) deliver(tag int, _ []byte, _ Time) {
	if tag == timeToGoOn {
		o.waiter.resume()
	} else if o.look(); !o.over {
		o.line.holdRelaxed(o.last, o, timeToLook, nil)
	}
}

// look ends the wait if it can.
func (o *opening) look() {
	open, possible := 0, 0
	for _, s := range o.streams {
		if s.usable() {
			if possible++; !s.shaking {
				open++
			}
		}
	}
	giveUp := o.usual
	if open < api.MinVerifiers && possible >= api.MinVerifiers {
		giveUp = o.last
	}
	if o.over || open < possible && Now() < giveUp {
		return
	}
	for _, s := range o.streams {
		if s.awaited = nil; s.shaking {
			s.close()
		}
	}
	if o.over = true; o.waiter != nil { // not at once, since a stream may be in the middle of its last step
		o.line.holdRelaxed(Now(), o, timeToGoOn, nil)
	}
}

// Unused counts the prepared verifiers that a challenge, which may be nil, does not call at first.
func Unused(prepared []string, challenge *api.Challenge) (n int) {
	for _, id := range prepared {
		if challenge == nil || !slices.ContainsFunc(challenge.Verifiers, func(t api.Target) bool { return t.ID == id && !t.Spare }) {
			n++
		}
	}
	return n
}
