package survey

import (
	"math/rand/v2"
	"slices"
	"time"

	"regioncheck/internal/cluster/catalog"
)

const (
	// period is the longest time between two surveys of a verifier.
	period = time.Hour
	// The wait for the next survey starts at firstRetry and doubles each time. On
	// probation it stops at longestProbationRetry. After a survey that every metro
	// answered it is at least secondLook: not yet the whole period, since one busy
	// moment can hide a conflict.
	secondLook            = time.Minute
	firstRetry            = 500 * time.Millisecond
	longestProbationRetry = 30 * time.Second
	// Until the wait has grown to lastFullRetry, probation ends only when every
	// metro has answered. The missing one may be the one that would object, and
	// in a new cluster it is probably just starting.
	lastFullRetry = 4 * time.Second
	// claimLife is how long a coordinator that has died holds up its subjects.
	// One that is merely slower than this only causes a second survey.
	claimLife = 15 * time.Second
)

// appointments are kept by the verifier's name, apart from catalog.Verifiers,
// whose every change makes coordinators prepare their picking again.
var appointments = catalog.NewKind[appointment]("survey").Unlisted()

// An appointment says when a verifier is next surveyed. A new listing or a new
// run makes it due at once, since a machine is restarted when it is moved.
type appointment struct {
	Listing string `json:"listing"`
	Run     uint64 `json:"run,string"`
	DueMs   int64  `json:"due_ms"`
	// Address is the one under which this run was first surveyed, or last passed.
	Address string `json:"address,omitzero"`
	// RetryMs is the last wait, before it was spread.
	RetryMs int64 `json:"retry_ms,omitzero"`
}

// isFor reports whether the appointment was made for the verifier as it is now. One with a longer wait than probation
// allows is from when it was active.
func (a *appointment) isFor(m *member, run uint64) bool {
	return a.Listing == m.listing && a.Run == run && (m.Standing == catalog.Active || a.RetryMs <= longestProbationRetry.Milliseconds())
}

// addressOf returns the Address for a run's next appointment.
func (a *appointment) addressOf(m *member, run uint64) string {
	if a.Run != run || a.Address == "" || m.Standing == catalog.Active {
		return m.address
	}
	return a.Address
}

// isAhead reports whether the appointment has yet to fall due. One that is much further off than its wait was made while
// the ledger's clock was ahead, and is due at once.
func (a *appointment) isAhead(nowMs int64) bool {
	return nowMs < a.DueMs && a.DueMs-nowMs <= a.RetryMs+2*claimLife.Milliseconds()
}

// due returns as many verifiers that are up and due as can be surveyed well within a claim. Those on
// probation come first, then those that have changed, and otherwise there is no fixed order.
func (f *fleet) due(s *catalog.Snapshot, nowMs int64) []*member {
	var waiting, changed, active []*member
	for name, m := range f.members {
		run, up := m.run()
		a, booked := appointments.Get(s, name)
		same := booked && a.isFor(m, run)
		switch {
		case !up || same && a.isAhead(nowMs):
		case m.Standing != catalog.Active:
			waiting = append(waiting, m)
		case same:
			active = append(active, m)
		default:
			changed = append(changed, m)
		}
	}
	waiting = slices.Concat(waiting, changed, active)
	inTime := 1 + metroRate*int(claimLife/time.Second)/3/max(1, len(f.metros))
	return waiting[:min(len(waiting), batchSize, inTime)]
}

// claim keeps other coordinators off the verifiers that it returns.
func (f *fleet) claim(tx *catalog.Tx, nowMs int64) []*member {
	subjects := f.due(tx.Snapshot(), nowMs)
	for _, m := range subjects {
		a, _ := appointments.Read(tx, m.Verifier)
		run, _ := m.run()
		address := a.addressOf(m, run)
		if !a.isFor(m, run) {
			a = appointment{Listing: m.listing, Run: run}
		}
		a.Address = address
		m.readdressed = address != m.address
		a.DueMs = nowMs + claimLife.Milliseconds()
		appointments.Put(tx, m.Verifier, a)
	}
	return subjects
}

// early reports whether the sighting missed a metro that is still waited for.
func (s sighting) early(snapshot *catalog.Snapshot) bool {
	a, booked := appointments.Get(snapshot, s.Verifier)
	return !s.whole && (!booked || a.RetryMs < lastFullRetry.Milliseconds())
}

// book makes the appointment that follows a sighting.
func book(tx *catalog.Tx, s sighting, standing catalog.Standing, nowMs int64) {
	a, _ := appointments.Read(tx, s.Verifier)
	retry := max(firstRetry, 2*time.Duration(a.RetryMs)*time.Millisecond)
	switch {
	case standing != catalog.Active:
		retry = min(retry, longestProbationRetry)
	case s.whole:
		retry = max(retry, secondLook)
	}
	retry = min(retry, period)
	// The spread keeps a fleet that started together from falling due together.
	wait := retry - rand.N(retry/2)
	appointments.Put(tx, s.Verifier, appointment{
		Listing: s.listing, Run: s.seenRun, Address: a.addressOf(s.member, s.seenRun),
		DueMs: nowMs + wait.Milliseconds(), RetryMs: retry.Milliseconds(),
	})
}
