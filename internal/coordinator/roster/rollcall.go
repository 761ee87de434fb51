package roster

import (
	"runtime"
	"slices"
	"time"

	"regioncheck/internal/protocol/beat"
)

// A beat may have lain in a buffer for any time, so reading one proves nothing about the present. Only a call does: its
// round is the time at which it was sent, and a beat that repeats that round was made afterwards.

const (
	// answerLimit is how long a verifier has to answer a call, unless most are slow. It allows for the longest route, and a lost packet.
	answerLimit = time.Second
	// Under load, roll calls share their calls. Between two sets of calls there is a gap, of callShare for each call and
	// core, so that they take under a tenth of the cores' time. journal/roll-call.md has the cost.
	leastGap, mostGap, callShare = 5 * time.Millisecond, 100 * time.Millisecond, 800 * time.Microsecond
)

// A roll is a roll call that is under way. It is guarded by roster.mu.
type roll struct {
	began  time.Duration
	left   int
	silent []string
	err    error
	done   func(silent []string, err error)
}

// RollCall asks each named verifier for a sign of life from after this moment. Once all have answered or are down, it gives
// done the names of those that did not answer. Fault then knows of any pause before the roll call. The error is
// ErrGracePeriod if the silence may be this coordinator's fault. done must not block, or use the roster.
func (r *Roster) RollCall(names []string, done func(silent []string, err error)) {
	members := make([]*Member, len(names))
	for i, name := range names {
		members[i] = r.Member(name)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(members) == 0 {
		done(nil, nil)
		return
	}
	call := &roll{began: r.now(), left: len(members), done: done}
	for _, m := range members {
		if m.rolls = append(m.rolls, call); !m.view.Load().up() {
			m.missRolls(call.began)
		} else if !m.wanted {
			m.wanted, r.wanted = true, append(r.wanted, m)
		}
	}
	if !r.callsHeld {
		r.callWanted()
	}
}

// callWanted calls the verifiers that roll calls are waiting for, and holds back the next such calls. The caller holds r.mu.
func (r *Roster) callWanted() {
	if r.callsHeld = len(r.wanted) > 0; !r.callsHeld {
		return
	}
	now := r.now()
	for _, m := range r.wanted {
		m.wanted = false
		m.call(now)
	}
	gap := callShare * time.Duration(len(r.wanted)) / time.Duration(runtime.GOMAXPROCS(0))
	r.after(min(max(gap, leastGap), mostGap), func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.callWanted()
	})
	r.wanted = r.wanted[:0]
}

// call makes the verifier beat at once.
func (m *Member) call(now time.Duration) {
	m.lag.call(now)
	for _, s := range m.streams {
		m.roster.callOn(s, now)
	}
}

// callOn posts a call with that round. The verifier answers it unless it is the same as the last.
func (r *Roster) callOn(s *stream, round time.Duration) {
	notes, versions := r.book.Unsent(s.notes)
	call := beat.Call{Round: uint64(round), Notes: notes, Coordinators: r.coordinators}
	if id := r.cfg.Identity; id != nil {
		call.Version = id.Version.Active()
	}
	if s.post(call) {
		s.round, s.notes = round, versions
	}
}

// answerRolls ends the member's part in the roll calls that began by the time at which it is known to have run.
func (m *Member) answerRolls() { m.endRolls(m.aliveAt, func(*roll) {}) }

// missRolls counts the member as silent in the roll calls that began by then.
func (m *Member) missRolls(until time.Duration) {
	m.endRolls(until, func(call *roll) {
		if call.silent = append(call.silent, m.name); !m.roster.Ready() {
			call.err = ErrGracePeriod
		}
	})
}

func (m *Member) endRolls(until time.Duration, note func(*roll)) {
	n := 0
	for ; n < len(m.rolls) && m.rolls[n].began <= until; n++ {
		call := m.rolls[n]
		note(call)
		if call.left--; call.left == 0 {
			call.done(call.silent, call.err)
		}
	}
	m.rolls = slices.Delete(m.rolls, 0, n)
}

// owesAnswer reports whether a roll call has waited too long for the member.
func (m *Member) owesAnswer(now time.Duration) bool {
	return len(m.rolls) > 0 && now-m.rolls[0].began > m.roster.answerWithin
}
