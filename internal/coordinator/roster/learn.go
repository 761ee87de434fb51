package roster

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"regioncheck/internal/protocol/beat"
)

const (
	// One that has run into witness.AskLimit within timeoutMemory holds up a grace period only for briefAskLimit.
	briefAskLimit, timeoutMemory = 100 * time.Millisecond, 10 * time.Second
)

// told is the findings in one note.
type told struct {
	written  uint64
	findings []finding
}

// A gap is a time whose beats were lost, or late by delayLimit, while this coordinator blamed nobody. Either end may have been
// cut off. Only another coordinator that heard the verifier throughout can show that it was not.
type gap struct {
	began time.Duration // on the roster's clock
	until time.Duration // on the verifier's
	// running is set unless this coordinator's stall or start explains the gap. Such a one counts only if another that ran had it too.
	running bool
}

// Learn returns once the roster has what the verifiers, and the coordinators at addrs, can tell of the
// time before its start. Serve must be running. Config.Marks must not have been used, nor anything answered.
func (r *Roster) Learn(ctx context.Context, addrs []string) {
	r.book.AskAll(ctx, addrs)
	select {
	case <-r.listened:
	case <-ctx.Done():
		return
	}
	if !r.book.Await(ctx, addrs) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.learnt = true
	for _, t := range r.told {
		r.adopt(t.findings)
	}
	if slices.Contains(r.told[r.cfg.Identity.Name].findings, fleetIsSlow) {
		r.adoptDoubt()
	}
}

// catchUp is for the end of a grace period. If a verifier went unheard in it, only the other coordinators can tell whether
// it was cut off. catchUp reports whether they have been asked, and their findings taken. The caller holds r.mu.
func (r *Roster) catchUp(now time.Duration) bool {
	missed := r.missed()
	if len(missed) == 0 {
		return true
	}
	if r.ask == nil {
		r.ask = r.askAbout(missed, now)
	}
	for _, until := range r.ask.awaited {
		if now < until {
			return false
		}
	}
	r.adoptAbout(missed)
	for _, m := range missed {
		if r.ask.vouched[m] || !m.gap.running && !r.ask.doubted[m] {
			m.gap = gap{}
		}
		m.change(func(v *view) { v.missed, v.lostUntil = false, max(v.lostUntil, m.gap.until) })
		m.gap = gap{}
	}
	return true
}

// askEarly has a start wait for silent coordinators and for silent verifiers at the same time, as a lost zone leaves both.
// It puts the question that catchUp would put now if no verifier were silent. One that comes later has it put again.
// The caller holds r.mu.
func (r *Roster) askEarly(now time.Duration) {
	if r.wasReady || r.ask != nil || !r.call.answered || now-r.call.lastAnswer < beat.Interval || r.gracePeriodOver(now) {
		return
	}
	r.ask = r.askAbout(r.missed(), now)
	r.ask.early = true
}

// missed returns the verifiers that catchUp has yet to ask about. The caller holds r.mu.
func (r *Roster) missed() []*Member {
	return slices.DeleteFunc(slices.Clone(r.members), func(m *Member) bool { return !m.view.Load().missed })
}

// An ask is one question to all coordinators. It outlives a grace period, or short stalls would restart it for ever.
// It is guarded by roster.mu.
type ask struct {
	awaited map[string]time.Duration // until when, by address
	vouched map[*Member]bool         // another coordinator's findings cover its gap
	doubted map[*Member]bool         // another coordinator has been running, and has not heard it
	// early is set by askEarly. If such a question is put again, its timeouts must not shorten the wait for the next.
	early bool
}

// askAbout asks the coordinators, and takes each one's findings when they come, even if it is no longer awaited.
func (r *Roster) askAbout(missed []*Member, now time.Duration) *ask {
	a := &ask{awaited: map[string]time.Duration{}, vouched: map[*Member]bool{}, doubted: map[*Member]bool{}}
	maps.DeleteFunc(r.timedOut, func(_ string, at time.Duration) bool { return now-at > timeoutMemory })
	for _, addr := range r.coordinators {
		a.awaited[addr] = math.MaxInt64 // Book.Ask has its own limit
		if _, lately := r.timedOut[addr]; lately {
			a.awaited[addr] = now + briefAskLimit
		}
		go func() {
			hearing, _, timedOut := r.book.Ask(context.Background(), addr)
			r.mu.Lock()
			defer r.mu.Unlock()
			delete(a.awaited, addr)
			for _, m := range missed {
				if slices.Contains(hearing.Unheard, m.name) {
					a.doubted[m] = a.doubted[m] || hearing.For == 0
				} else if hearing.For >= r.now()-m.gap.began {
					a.vouched[m] = true
				}
			}
			if timedOut {
				if !a.early || r.ask == a {
					r.timedOut[addr] = r.now()
				}
				return
			}
			delete(r.timedOut, addr)
			r.adoptAbout(missed)
		}()
	}
	return a
}

// adoptAbout takes others' findings about these members. The caller holds r.mu.
func (r *Roster) adoptAbout(members []*Member) {
	for _, t := range r.told {
		for _, f := range t.findings {
			if m := r.known(f.verifier); slices.Contains(members, m) {
				m.change(func(v *view) { v.adopt(f) })
			}
		}
	}
}

// refreshNotes is for an answer to another coordinator. There is no hearing if it would not fit in a frame.
func (r *Roster) refreshNotes() (hearing *beat.Hearing, learnt bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.notesDue = 0
	r.writeNotes(r.now())
	if h := r.hearing(r.now()); len(h.Unheard) <= maxFindings {
		hearing = &h
	}
	return hearing, r.learnt
}

// hearing names the verifiers that the notes do not account for. The caller holds r.mu.
func (r *Roster) hearing(now time.Duration) (hearing beat.Hearing) {
	ready := r.Ready()
	if ready {
		hearing.For = now
	}
	for _, m := range r.members {
		v := m.view.Load()
		silent := v.present && v.overdue(now) > silenceLimit && r.ranThrough(m, now-v.heardAt, now)
		if m.expected && !v.present || !ready && (silent || m.gap.running) {
			hearing.Unheard = append(hearing.Unheard, m.name)
		}
	}
	return hearing
}

// tell keeps a coordinator's latest findings, so that a verifier gains nothing by bringing old ones.
// They count until the roster has had time to hear the fleet. From then on it sees for itself, but for catchUp.
func (r *Roster) tell(writer string, t told, firstHand bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if t.written <= r.told[writer].written && !firstHand {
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
			m.hearsay = hearsay{finding{verifier: f.verifier, run: f.run, lostUntil: f.lostUntil, slowUntil: f.slowUntil}, r.now() + findingLife}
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
