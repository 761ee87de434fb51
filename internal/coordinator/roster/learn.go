package roster

import (
	"context"
	"net"
	"slices"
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
	r.askCoordinators(ctx, addrs)
	select {
	case <-r.listened:
	case <-ctx.Done():
		return
	}
	if !r.awaitWitness(ctx, addrs) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.learnt = true
	for _, t := range r.told {
		r.adopt(t.findings)
	}
}

// catchUp is for the end of a grace period. If a verifier went unheard in it, only the other coordinators can tell whether
// it was cut off. catchUp reports whether they have been asked, and their findings taken. The caller holds r.mu.
func (r *Roster) catchUp() bool {
	if !slices.ContainsFunc(r.members, func(m *Member) bool { return m.view.Load().missed }) {
		return true
	}
	if c, addrs := r.call, r.coordinators; len(addrs) > 0 && !c.asked {
		if !c.asking {
			c.asking = true
			go func() {
				r.askCoordinators(context.Background(), addrs)
				r.mu.Lock()
				defer r.mu.Unlock()
				c.asked = true
			}()
		}
		return false
	}
	for _, t := range r.told {
		for _, f := range t.findings {
			if m := r.known(f.verifier); m != nil && m.view.Load().missed {
				m.change(func(v *view) { v.adopt(f) })
			}
		}
	}
	for _, m := range r.members {
		m.change(func(v *view) { v.missed = false })
	}
	return true
}

func (r *Roster) askCoordinators(ctx context.Context, addrs []string) {
	var asking sync.WaitGroup
	for _, addr := range addrs {
		asking.Go(func() { r.askCoordinator(ctx, addr) })
	}
	asking.Wait()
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
			r.heardCoordinator.Store(true) // It has notes only once it has learnt.
		}
	}
}

// answerCoordinator gives one that has not been listening this one's notes.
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
// They count until the roster has had time to hear the fleet. From then on it sees for itself, but for catchUp.
func (r *Roster) tell(writer string, t told) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if t.written <= r.told[writer].written {
		return
	}
	if r.told[writer] = t; r.learnt && (r.firstHeard == 0 || r.now() <= r.firstHeard+gracePeriodLimit) {
		r.adopt(t.findings)
	}
}

// adopt takes others' findings as the roster's own. The caller holds r.mu.
func (r *Roster) adopt(findings []finding) {
	for _, f := range findings {
		m := r.known(f.verifier)
		if m == nil || !m.expected {
			continue
		}
		if m.view.Load().issuer != nil {
			m.change(func(v *view) { v.adopt(f) })
		} else if f.run != m.hearsay.run || f.lostUntil > m.hearsay.lostUntil {
			m.hearsay = finding{verifier: f.verifier, run: f.run, lostUntil: f.lostUntil, slowUntil: f.slowUntil}
		}
		if f.slow && !m.gauges.slow() {
			m.gauges[len(scales)-1].slow, m.gauges[len(scales)-1].steadies = true, 0
			m.change(func(v *view) { v.slow = true })
			r.cfg.Log.Error("verifier is set aside, since its clock runs slow by another coordinator's account", "verifier", m.name)
		}
	}
}

func (v *view) adopt(f finding) {
	if v.Run == f.run {
		v.lostUntil, v.slowUntil = max(v.lostUntil, f.lostUntil), max(v.slowUntil, f.slowUntil)
	}
}

// known returns the member of that name, or nil.
func (r *Roster) known(name string) *Member {
	known, _ := r.byName.Load(name)
	m, _ := known.(*Member)
	return m
}
