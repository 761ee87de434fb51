package entry

import (
	"math/rand/v2"
	"time"
)

// A History identifies one line of commits. Founding a ledger begins one, and so does each
// restore and each forced recovery, which may have lost commits of the one before.
//
// It is the high part of a Raft term. So it goes wherever a term does, no term is used in two
// histories, and Raft itself prefers the later one. A founding draws a number below
// firstRecovery. A recovery takes its Unix time in milliseconds. Version 0.1.0 wrote history 0.
type History uint64

const (
	// electionBits of a term count the elections of its history.
	electionBits = 22

	firstRecovery History = 1e12
	// lastRecovery leaves room above a clock that is set centuries ahead.
	lastRecovery History = 4e12
)

// HistoryOf returns the history that a term belongs to.
func HistoryOf(term uint64) History { return History(term >> electionBits) }

// Elections returns a term's place in its history.
func Elections(term uint64) uint64 { return term & (1<<electionBits - 1) }

// Founded returns the history of a new ledger.
func Founded(random *rand.Rand) History { return 1 + History(random.Uint64N(uint64(firstRecovery/2))) }

// Next returns the history that a recovery begins after h. If the clock is behind h, chance keeps two recoveries from taking
// the same one. That step is no longer than the clock is behind: a later recovery that knows of neither goes by the clock alone.
func (h History) Next(now time.Time, random *rand.Rand) History {
	after, clock := max(h, firstRecovery), min(History(max(now.UnixMilli(), 0)), lastRecovery)
	if clock > after {
		return clock
	}
	return after + 1 + History(random.Uint64N(uint64(min(max(after-clock, 1), 1000))))
}

// FirstTerm returns the term in which the history begins.
func (h History) FirstTerm() uint64 { return uint64(h)<<electionBits + 1 }

// Replaces reports whether an operator began h after other, and so gave up what only other holds.
func (h History) Replaces(other History) bool { return h > other && h >= firstRecovery }

// Floor is below every sequence number and catalog revision of this history. It counts
// microseconds, which puts it above all that any earlier history gave.
func (h History) Floor() uint64 {
	if h < firstRecovery {
		return 0
	}
	return uint64(h) * 1000
}

// FloorAt returns the Floor of a history that began at the given time.
func FloorAt(timeMs int64) uint64 { return min(History(max(timeMs, 0)), lastRecovery).Floor() }

// NumberedAfter reports whether a sequence number follows a jump from after the given time.
func NumberedAfter(seq uint64, timeMs int64) bool { return seq > uint64(timeMs)*1000 }

// NumberedAfterRecovery reports whether a sequence number follows any jump.
func NumberedAfterRecovery(seq uint64) bool { return NumberedAfter(seq, int64(firstRecovery)) }

// String says how the history began.
func (h History) String() string {
	if h < firstRecovery {
		return "the founding"
	}
	return "the restore or force of " + time.UnixMilli(int64(h)).UTC().Format(time.RFC3339)
}

// History returns the history in which the entry was made.
func (p Position) History() History { return HistoryOf(p.Term) }
