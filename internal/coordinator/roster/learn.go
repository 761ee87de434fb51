package roster

import (
	"context"
	"net"
	"sync"
	"time"

	"regioncheck/internal/pki/identity"
	"regioncheck/internal/protocol/beat"
)

// askLimit bounds the wait for another coordinator's notes.
const askLimit = time.Second

// told is the findings in one note.
type told struct {
	written  uint64
	findings []finding
}

// Learn returns once the roster has what the verifiers, and the coordinators at addrs, can tell of the
// time before its start. Serve must be running. Config.Marks must not have been used, nor anything answered.
func (r *Roster) Learn(ctx context.Context, addrs []string) {
	var asking sync.WaitGroup
	for _, addr := range addrs {
		asking.Go(func() { r.askCoordinator(ctx, addr) })
	}
	asking.Wait()
	select {
	case <-r.listened:
	case <-ctx.Done():
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.learnt = true
	for _, t := range r.told {
		r.adopt(t.findings)
	}
}

func (r *Roster) askCoordinator(ctx context.Context, addr string) {
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	conn, err := r.cfg.Identity.Dial(ctx, addr, identity.Coordinator)
	if err != nil {
		return // the verifiers have its notes
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	for range beat.Topics {
		msg, _ := beat.Read(conn)
		if relay, ok := msg.(beat.Relay); ok {
			r.readNote(relay.Note)
		}
	}
}

// answerCoordinator gives one that is starting this one's notes.
func (r *Roster) answerCoordinator(conn net.Conn) {
	r.mu.Lock()
	r.notes.due = 0
	r.writeNotes(r.now())
	notes := r.notes.signed
	r.mu.Unlock()
	_ = conn.SetDeadline(time.Now().Add(askLimit))
	_ = beat.Write(conn, beat.RelaysOf(notes)...) // it can do without
}

// tell keeps a coordinator's latest findings, so that a verifier gains nothing by bringing old ones.
// They count only until the roster has had time to hear the fleet: from then on it sees for itself.
func (r *Roster) tell(writer string, t told) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if t.written <= r.told[writer].written || r.learnt && r.firstHeard != 0 && r.now() > r.firstHeard+gracePeriodLimit {
		return
	}
	if r.told[writer] = t; r.learnt {
		r.adopt(t.findings)
	}
}

// adopt takes others' findings as the roster's own. The caller holds r.mu.
func (r *Roster) adopt(findings []finding) {
	for _, f := range findings {
		known, _ := r.byName.Load(f.verifier)
		m, _ := known.(*Member)
		if m == nil || !m.expected {
			continue
		}
		// One that has not been heard yet is taken to have been cut off when it is.
		m.change(func(v *view) {
			if v.Run == f.run {
				v.lostUntil, v.slowUntil = max(v.lostUntil, f.lostUntil), max(v.slowUntil, f.slowUntil)
			}
		})
		if f.slow && !m.gauges.slow() {
			m.gauges[len(scales)-1].slow, m.gauges[len(scales)-1].steadies = true, 0
			m.change(func(v *view) { v.slow = true })
			r.cfg.Log.Error("verifier is set aside, since its clock runs slow by another coordinator's account", "verifier", m.name)
		}
	}
}
