package roster

import (
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/protocol/wire"
)

// A beat may have lain in a buffer for any time, so reading one proves nothing about the present. Only a call does: its
// round is the time at which it was made, and an answer that repeats that round was made afterwards. So an answer serves
// every roll call that began by its round. A call goes by datagram where it can, and otherwise on the verifier's stream.

const (
	// answerLimit is how long a verifier has to answer a call, unless most are slow. It allows for the longest route, and a lost packet.
	answerLimit = time.Second
	// A verifier is late once lateAfter has passed since its answer was due, and since the roll call's latest answer.
	// No answer is due more than farLimit after that one, however long its verifier usually takes.
	lateAfter, farLimit = 20 * time.Millisecond, 50 * time.Millisecond
	// sweepEvery is how often lost calls and late verifiers are looked for, while any roll call is open.
	sweepEvery = 4 * time.Millisecond
)

// A Roll names the verifiers of which one submission needs a sign of life.
type Roll struct {
	Challenge wire.ChallengeID
	Callees   []Callee
	// Tell is called once all have answered or are down, and before that whenever all the rest are late.
	// It must not block, or use the roster.
	Tell func(Attendance)
}

// A Callee is a verifier in a Roll.
type Callee struct {
	Name string
	// Verifier, if set, is the roster's of that name, and spares looking it up.
	Verifier Verifier
	// AskBegan also asks it when the challenge's exchange began. Only a datagram can.
	AskBegan bool
}

// Attendance is what a roll call has found. Fault knows of any stall, from before the roll call, of those that answered.
type Attendance struct {
	// Silent names those that are down, and Late those that may yet answer. The roll call is over if none is Late.
	Silent, Late []string
	Exchanges    []Exchange
	// Err is ErrGracePeriod if the silence may be this coordinator's fault.
	Err error
}

// An Exchange says when a verifier began to measure, on its own clock.
type Exchange struct {
	Verifier string
	Began    time.Duration
}

// Began returns when the verifier's exchange began, or 0 if it has not said.
func (a *Attendance) Began(verifier string) time.Duration {
	for _, x := range a.Exchanges {
		if x.Verifier == verifier {
			return x.Began
		}
	}
	return 0
}

// A roll is a roll call that is under way. It is guarded by roster.mu.
type roll struct {
	challenge wire.ChallengeID
	began     time.Duration
	seats     []seat
	left      int           // seats that have not ended
	lateAt    time.Duration // when those are late, or never
	found     Attendance
	tell      func(Attendance)
}

// A seat is one member's part in a roll.
type seat struct {
	*roll
	member                       *Member
	byDatagram, asksBegan, ended bool
}

// Call asks each verifier of each roll for a sign of life from after this moment.
func (r *Roster) Call(rolls ...Roll) { r.begin(rolls, r.takesDatagrams) }

// RollCall is Call on the streams alone, so that whatever a verifier sent before its answer has been read.
// It gives done the Silent and Err of the last Attendance.
func (r *Roster) RollCall(names []string, done func(silent []string, err error)) {
	roll := Roll{Tell: func(a Attendance) {
		if len(a.Late) == 0 {
			done(a.Silent, a.Err)
		}
	}}
	for _, name := range names {
		roll.Callees = append(roll.Callees, Callee{Name: name})
	}
	r.begin([]Roll{roll}, func(*Member) bool { return false })
}

func (r *Roster) newRoll(of Roll) *roll {
	call := &roll{challenge: of.Challenge, seats: make([]seat, len(of.Callees)), left: len(of.Callees), lateAt: never, tell: of.Tell}
	for i, callee := range of.Callees {
		m, known := callee.Verifier.(*Member)
		if !known {
			m = r.Member(callee.Name)
		}
		call.seats[i] = seat{roll: call, member: m, asksBegan: callee.AskBegan}
	}
	return call
}

func (r *Roster) begin(rolls []Roll, byDatagram func(*Member) bool) {
	calls, seats := make([]*roll, len(rolls)), 0
	for i, roll := range rolls {
		calls[i], seats = r.newRoll(roll), seats+len(roll.Callees)
	}
	r.mu.Lock()
	defer r.unlockAndSend()
	now := r.now()
	r.batches++
	r.outbox = make([]datagram, 0, min(seats, len(r.members)))
	for _, call := range calls {
		call.began = now
		if call.left == 0 {
			call.tell(call.found)
		}
		for i := range call.seats {
			s := &call.seats[i]
			s.byDatagram = byDatagram(s.member)
			r.callSeat(s)
		}
	}
	r.followUp(now)
}

// callSeat calls a member for a roll that has just begun. The rolls of one batch share their datagrams.
func (r *Roster) callSeat(s *seat) {
	m := s.member
	m.rolls = append(m.rolls, s)
	if !m.view.Load().up() {
		m.missRolls(s.began)
		return
	}
	if !m.awaited {
		m.awaited = true
		r.awaited = append(r.awaited, m)
	}
	if !s.byDatagram || m.path.mayBeBlocked() {
		r.want(m)
	}
	switch {
	case !s.byDatagram:
	case s.asksBegan:
		r.postCall(m, s.challenge, s.began)
	case m.batch != r.batches:
		m.batch = r.batches
		r.postCall(m, wire.ChallengeID{}, s.began)
	}
}

// followUp makes the calls that are wanted on streams, and sees to the next sweep. The caller holds r.mu.
func (r *Roster) followUp(now time.Duration) {
	if !r.callsHeld {
		r.callWanted()
	}
	if len(r.awaited) > 0 && r.sweepDue == 0 {
		r.sweepDue = now + sweepEvery
		if !r.sweptInTurns {
			r.after(sweepEvery, r.sweep)
		}
	}
}

// sweepInTurn sweeps just after the answers have been read, while that is done in turns. At any other time an answer that
// waits in the socket would seem lost.
func (r *Roster) sweepInTurn(inTurns bool) {
	r.mu.Lock()
	changed := inTurns != r.sweptInTurns
	due := r.sweepDue != 0 && (changed || inTurns && r.now() >= r.sweepDue-sweepEvery/2)
	r.sweptInTurns = inTurns
	r.mu.Unlock()
	if due {
		r.sweep()
	}
}

// sweep repeats the calls that seem lost, and tells of the verifiers that are late.
func (r *Roster) sweep() {
	r.mu.Lock()
	defer r.unlockAndSend()
	now := r.now()
	r.awaited = slices.DeleteFunc(r.awaited, func(m *Member) bool {
		m.awaited = len(m.rolls) > 0
		return !m.awaited
	})
	punctual := now-r.sweepDue < lateAfter/2 // If not, answers may be waiting to be read.
	for _, m := range r.awaited {
		r.repeatCall(m, now)
		for _, s := range m.rolls {
			if punctual && now >= s.lateAt {
				s.tellOfLate()
			}
		}
	}
	r.sweepDue = 0
	r.followUp(now)
}

func (call *roll) tellOfLate() {
	found := call.found
	for i := range call.seats {
		if s := &call.seats[i]; !s.ended {
			found.Late = append(found.Late, s.member.name)
		}
	}
	call.lateAt = never
	call.tell(found)
}

// end takes the seat out of its roll.
func (s *seat) end(now time.Duration) {
	s.ended = true
	s.left--
	if s.left == 0 {
		s.tell(s.found)
		return
	}
	if len(s.seats)-s.left < api.MinVerifiers { // So few can confirm nothing.
		return
	}
	due := now
	for i := range s.seats {
		if other := &s.seats[i]; !other.ended {
			due = max(due, s.began+other.member.Lag())
		}
	}
	s.lateAt = min(due, now+farLimit) + lateAfter
}

// answerRolls ends the member's part in the roll calls that began by the time at which it is known to have run.
func (m *Member) answerRolls() { m.endRolls(m.aliveAt, func(*seat) bool { return true }) }

// missRolls counts the member as silent in the roll calls that began by then.
func (m *Member) missRolls(until time.Duration) {
	m.endRolls(until, func(s *seat) bool {
		s.found.Silent = append(s.found.Silent, m.name)
		if !m.roster.Ready() {
			s.found.Err = ErrGracePeriod
		}
		return true
	})
}

// endRolls ends each of the member's seats whose roll began by then, and which settles says is settled.
func (m *Member) endRolls(until time.Duration, settles func(*seat) bool) {
	if len(m.rolls) == 0 {
		return
	}
	now, kept, n := m.roster.now(), 0, 0
	for ; n < len(m.rolls) && m.rolls[n].began <= until; n++ {
		if s := m.rolls[n]; settles(s) {
			s.end(now)
		} else {
			m.rolls[kept] = s
			kept++
		}
	}
	m.rolls = slices.Delete(m.rolls, kept, n)
}

// owesAnswer reports whether a roll call has waited too long for the member.
func (m *Member) owesAnswer(now time.Duration) bool {
	return len(m.rolls) > 0 && now-m.rolls[0].began > m.roster.answerWithin
}
