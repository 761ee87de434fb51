// Package roster is a coordinator's knowledge of the verifiers: who is up, how
// busy each is, and what has happened to each since a pass was issued.
//
// Silence is ambiguous, since the coordinator may be the one that is not
// listening. So after its start, after its own stall, and when most verifiers
// fall silent together, the roster starts a grace period. Until that ends it gives
// nobody up, and Ready is false.
package roster

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regioncheck/internal/base/twins"
	"regioncheck/internal/coordinator/witness"
	"regioncheck/internal/protocol/beat"
	"regioncheck/internal/verifier/stamp"
)

const (
	// tick is how often the roster looks for silence.
	tick = 25 * time.Millisecond
	// stallLimit is the longest gap between ticks that is not a stall.
	stallLimit = 250 * time.Millisecond
	// lateLimit is how overdue most verifiers' beats must be to start a grace period.
	lateLimit = 250 * time.Millisecond
	// silenceLimit is how overdue a verifier's beat must be for it to be given
	// up. It is well over the other two, so a grace period comes first.
	silenceLimit = 400 * time.Millisecond
	// delayLimit is how overdue a beat must be to show a partition, though none is lost. Any cut of 1.5 s reaches it.
	delayLimit = 1500*time.Millisecond - beat.IdleInterval
	// A grace period ends when all have answered, when nobody new has for
	// gracePeriodQuiet, or gracePeriodLimit after the first answer. The quiet time
	// covers a verifier's failed attempt to connect and its next one.
	gracePeriodQuiet = time.Second
	gracePeriodLimit = 3 * time.Second
	// crowd is the fewest verifiers whose joint silence casts doubt on the listener.
	crowd = 3
)

// Config holds a roster's optional settings. Learn needs Identity and Marks. Log defaults to slog.Default.
type Config = witness.Config

// Roster tracks verifiers from their beats. It is safe for concurrent use.
type Roster struct {
	twins  twins.Watch
	cfg    Config
	now    func() time.Duration
	raw    func() time.Duration // no time daemon steers it
	wall   func() time.Time
	after  func(time.Duration, func())
	byName sync.Map // of *Member

	// readyUntil is pushed on by each tick outside a grace period. After a stall
	// it has lapsed already, before any tick can run.
	readyUntil atomic.Int64
	// dateOrigin is the verifiers' date when the roster's clock read 0, or nil if too few are up.
	dateOrigin atomic.Pointer[time.Duration]
	// earlyOrigin is the same, with each doubt about that date settled for the earlier one.
	earlyOrigin atomic.Pointer[time.Duration]
	// latestOrigin is the same for the latest of their clocks, or nil if none is up.
	latestOrigin atomic.Pointer[time.Duration]
	// listened closes when the first grace period ends, or would end if any verifier had been heard.
	listened chan struct{}

	book *witness.Book

	fleetClock fleetClock

	mu                             sync.Mutex
	members                        []*Member
	ranked                         []*Member // the same, in the order in which they become sentinels
	coordinators                   []string
	lastTick                       time.Duration
	resumed                        time.Duration // when it started, or its last stall ended
	ran                            time.Duration // in all, without its stalls
	graces                         int           // counts the grace periods
	graceBegan                     time.Duration // the latest
	call                           *gracePeriod  // nil when none is under way
	wanted                         []*Member     // roll calls are waiting for them to be called
	answerWithin                   time.Duration // the time that a verifier has to answer a call
	sentinels                      []*Member
	sentinelsCalled                time.Duration            // when they last all were
	ask                            *ask                     // nil unless the other coordinators have been asked since a verifier was last missed
	timedOut                       map[string]time.Duration // when each coordinator's address last did
	awaited                        []*Member                // roll calls are waiting for their answers, or were at the last sweep
	sweepDue                       time.Duration            // 0 unless a sweep is to come
	sweptInTurns                   bool                     // and not by a timer
	batches                        uint64                   // counts the batches of roll calls
	byCaller                       map[uint64]*Member       // by the caller of its path
	send                           func([]datagram)         // nil without a socket
	outbox                         []datagram               // empty whenever mu is free
	callsHeld                      bool
	accepted                       uint64 // numbers the streams
	windowEnds                     [len(scales)]time.Duration
	datesDue                       time.Duration
	firstHeard                     time.Duration // 0 until a verifier has been
	expecting, hasListened, learnt bool
	wasReady                       bool
	told                           map[string]told // by coordinator
	heeded                         Losses
	notesDue                       time.Duration
}

type gracePeriod struct {
	answered                bool
	firstAnswer, lastAnswer time.Duration
}

// New returns a roster that knows nobody. Serve brings it to life.
func New(cfg Config) *Roster {
	cfg.Log = cmp.Or(cfg.Log, slog.Default())
	start := time.Now()
	r := &Roster{cfg: cfg, wall: time.Now, now: func() time.Duration { return time.Since(start) }}
	r.book = witness.New(cfg, fleet{r})
	r.listened, r.told = make(chan struct{}), map[string]told{}
	r.byCaller = map[uint64]*Member{}
	r.answerWithin, r.timedOut = answerLimit, map[string]time.Duration{}
	r.raw, r.after = r.now, func(d time.Duration, f func()) { time.AfterFunc(d, f) }
	if clock := stamp.Default.Clock(); clock != nil {
		r.raw = func() time.Duration { return clock().After }
	}
	return r
}

// ErrGracePeriod is why a roster is not Ready.
var ErrGracePeriod = errors.New("this coordinator is still finding out which verifiers are up")

// Ready reports whether the roster can be believed when it says that a
// verifier is down.
func (r *Roster) Ready() bool {
	return r.now() < time.Duration(r.readyUntil.Load())
}

// Member returns the verifier of that name, always as the same pointer.
func (r *Roster) Member(name string) *Member {
	if m, ok := r.byName.Load(name); ok {
		return m.(*Member)
	}
	m := &Member{name: name, roster: r}
	m.view.Store(&view{})
	r.mu.Lock()
	defer r.mu.Unlock()
	if first, raced := r.byName.LoadOrStore(name, m); raced {
		return first.(*Member)
	}
	r.members = append(r.members, m)
	r.rank(m)
	return m
}

// Expect names the verifiers that should be running, so that the first
// round of questions can end as soon as they have all answered.
func (r *Roster) Expect(names []string) {
	expected := make(map[*Member]bool, len(names))
	for _, name := range names {
		expected[r.Member(name)] = true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.expecting = true
	for _, m := range r.members {
		m.expected = expected[m]
	}
}

// Plan names those of the expected verifiers that have never run. They hold no marks, so no witness is missing while they are.
func (r *Roster) Plan(names []string) {
	planned := make(map[*Member]bool, len(names))
	for _, name := range names {
		planned[r.Member(name)] = true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, m := range r.members {
		m.planned = planned[m]
	}
}

// SetCoordinators sets the heartbeat addresses that verifiers are told to use.
func (r *Roster) SetCoordinators(addrs []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.coordinators = slices.Clone(addrs)
}

// watch runs once a tick. It alone gives verifiers up, so no verifier is
// blamed for a time in which the coordinator was not running.
func (r *Roster) watch() {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := r.now()
	r.chooseSentinels()
	lagging := r.followLag(now)
	stalled := r.graces == 0 || now-r.lastTick >= stallLimit
	if stalled {
		r.resumed = now
	} else {
		r.ran += now - r.lastTick
	}
	if stalled || lagging || r.call == nil && r.mostAreLate(now) {
		r.beginGracePeriod(now)
	}
	r.lastTick = now
	r.compareClocks(now)
	r.writeNotes(now)
	r.askEarly(now)
	over := r.call == nil || r.gracePeriodOver(now) && r.catchUp(now)
	if over && !r.hasListened {
		r.hasListened = true
		defer close(r.listened)
	}
	if !over || r.startedCutOff() {
		for _, m := range r.members {
			m.missRolls(now - r.answerWithin)
		}
		return
	}
	r.call, r.wasReady = nil, true
	var lost []*Member
	for _, m := range r.members {
		if v := m.view.Load(); v.present && (v.overdue(now) > silenceLimit || m.owesAnswer(now)) {
			r.cfg.Log.Warn("verifier is down", "verifier", m.name)
			m.change(func(v *view) {
				// Another coordinator may have heard a beat or two more.
				v.present, v.lostUntil = false, v.Clock+v.Interval()+silenceLimit-beat.Interval
			})
			lost = append(lost, m)
		}
	}
	r.readDates(now)
	r.readyUntil.Store(int64(now + stallLimit))
	for _, m := range lost {
		m.missRolls(now)
	}
}

// startedCutOff reports whether a fleet that has served has been silent as a whole since the roster's start.
func (r *Roster) startedCutOff() bool {
	if r.wasReady || !r.book.WitnessIsRequired() {
		return false
	}
	expected := 0
	for _, m := range r.members {
		if m.view.Load().present {
			return false
		}
		if m.expected {
			expected++
		}
	}
	return expected >= crowd
}

// ranThrough reports whether no stall of the roster's own explains why the member's beats were lost for that long.
// After a stall, a verifier that is in reach is heard within gracePeriodLimit.
func (r *Roster) ranThrough(m *Member, lost, now time.Duration) bool {
	return r.ran-m.ranAtBeat > gracePeriodLimit || now-r.lastTick < stallLimit && now-r.resumed > min(lost, gracePeriodLimit)
}

func (r *Roster) beginGracePeriod(now time.Duration) {
	r.readyUntil.Store(0)
	r.graces++
	r.call, r.graceBegan = &gracePeriod{}, now
	r.callSentinels(now)
	for _, m := range r.members {
		// One that owes an answer is called when that comes. More calls would only slow a coordinator that is behind.
		if !m.sentinel && m.lag.owedSince == 0 && !m.view.Load().atRest(now) {
			m.call(now)
		}
	}
}

// answer notes that a verifier has answered a call that was sent at that time.
func (r *Roster) answer(m *Member, called, now time.Duration) {
	if c := r.call; c != nil && m.aliveAt < r.graceBegan && called >= r.graceBegan {
		if !c.answered {
			c.answered, c.firstAnswer = true, now
		}
		c.lastAnswer = now
	}
	m.aliveAt = max(m.aliveAt, called)
	m.answerRolls()
}

func (r *Roster) gracePeriodOver(now time.Duration) bool {
	var present, missing int
	knowsFleet := r.wasReady || r.expecting // after the first grace period, those present are the fleet
	for _, m := range r.members {
		v := m.view.Load()
		if v.present {
			present++
		}
		if awaited := v.present || m.expected && !r.wasReady; awaited && m.aliveAt < r.graceBegan && !v.atRest(now) {
			missing++
		}
	}
	switch c := r.call; {
	case knowsFleet && missing == 0:
		return true
	case c.answered:
		return now-c.lastAnswer > gracePeriodQuiet || now-c.firstAnswer > gracePeriodLimit
	default:
		// If a whole fleet stays silent, it is the coordinator that is cut off.
		return present < crowd && now-r.graceBegan > max(gracePeriodQuiet, r.answerWithin)
	}
}
