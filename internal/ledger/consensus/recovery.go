package consensus

import (
	"maps"
	"slices"

	"regioncheck/internal/ledger/entry"
)

const (
	askTicks   = 2
	greetTicks = 4
	// aloneTicks is how long a replica listens before it believes that it is alone,
	// or that no ledger exists. What it knows may be from before the cluster grew.
	aloneTicks = 16
	// roundTicks is how long a replica that is behind goes without a leader before
	// it asks afresh: the entry that it waits for may no longer exist anywhere.
	roundTicks = 20
)

// recovery replaces what a replica may have forgotten. A replica cannot see
// a rollback of its whole machine, so every start is a recovery. It asks its peers, with a
// fresh nonce, until the answers bound every vote and acknowledgement that its
// earlier runs can have given. If too few answer for that, it waits: only an operator's force gives up
// an entry that may have been committed.
//
// The invariant: once a round has closed, no earlier run has voted in a term after spent, and each entry that is ever committed on an
// earlier run's acknowledgement is at or behind floor. A recovery only keeps the rounds and judges them. The node sends the
// questions and acts on the outcome, in rounds.go, and it drops the answer of a peer whose run has ended.
type recovery struct {
	nonce   uint64 // of the open round, or 0
	answers map[string]standing
	// view is the newest that was known when the round began.
	view entry.View
	// earlier has the answers to the round's previous asking, from the peers that are still in the same run.
	earlier map[string]standing
	closed  int // the tick at which the last round closed, or a leader was last followed
	// diverged is set, for good, once another ledger is known to have replaced this log's.
	diverged bool
	// majorityLost is set while it is what keeps a round open.
	majorityLost bool

	// settled is set once a round has closed. Until then Raft hears nothing.
	settled bool
	// spent is the highest term in which an earlier run may have voted.
	spent uint64
	// floor is at or past every entry that an earlier run helped to commit.
	floor entry.Position
	// settledIn is the view by which those two were found.
	settledIn entry.View
}

func (r *recovery) beginRound(nonce uint64, known entry.View) {
	r.nonce, r.answers = nonce, map[string]standing{}
	r.view, r.earlier = known, nil
}

func (r *recovery) endRound() {
	r.nonce, r.majorityLost = 0, false
}

// hear reports whether an answer is to the open round, and keeps it if so.
func (r *recovery) hear(name string, m Message) bool {
	asked := r.nonce != 0 && m.nonce == r.nonce
	if asked {
		r.answers[name] = m.standing
	}
	return asked
}

func (r *recovery) settle(now int, known entry.View, term uint64, floor entry.Position) {
	r.endRound()
	r.closed = now
	r.settled, r.settledIn = true, known
	r.spent = max(r.spent, term)
	r.floor = floor
}

// An outcome is what a round's answers allow.
type outcome struct {
	step roundStep
	// term and floor are those to settle on, or for withdrawForce the term to go back to.
	term  uint64
	floor entry.Position
	// With settleOnAll, led says that some answer is a leader's, and founding that no ledger exists yet.
	led, founding bool
}

type roundStep int

const (
	keepAsking roundStep = iota
	// lostMajority keeps asking too, but more answers will not do: most voters have lost entries that may have been committed.
	lostMajority
	// keepWaiting ends a later round with no effect: the floor is still in some log.
	keepWaiting
	// withdrawForce takes back the term of a force that came to nothing.
	withdrawForce
	// askAfresh drops the answers, and askAgain keeps them as the earlier ones.
	askAfresh
	askAgain
	// settleOnLeader goes by a majority with its leader, and settleOnAll by every voter that is not excused.
	settleOnLeader
	settleOnAll
)

// judge is given a survey of the open round's answers.
func (r *recovery) judge(s *survey) outcome {
	leader, trusted := s.leading()
	term, best := s.tally(logHolders(s.known))
	forced := forcedSince(s.known, term)
	if forced {
		_, best = s.tally(s.known.Voters()) // the force has given up what only a learner holds
	}
	founding := best.Index == 0 && s.known.Version <= 1 && s.known.History.Floor() == 0
	old := (best.Behind(s.known.At) || s.known.History.Replaces(best.History())) && !founding && (best.Index == 0 || !forced)
	switch {
	case forcedSince(s.known, s.own.term) && !forced:
		return outcome{step: withdrawForce, term: term}
	case r.askedTooEarly(s.known):
		return outcome{step: askAfresh}
	case leader.leader && leader.term == term && trusted >= s.known.Quorum():
		// A majority without this replica knows of no later term, and the leader,
		// who has every committed entry, has stopped counting its earlier runs.
		return outcome{step: settleOnLeader, term: term, floor: leader.last}
	case !s.listened && (best.Index == 0 || s.alone()):
		return outcome{step: keepAsking}
	case len(s.awaited(standing.counts)) > 0:
		return outcome{step: keepAsking}
	case old || s.entriesLost(term, best):
		return outcome{step: lostMajority}
	case !founding && r.stands(s.known, best):
		return outcome{step: keepWaiting}
	case r.mustAskAgain(s):
		return outcome{step: askAgain}
	}
	return outcome{step: settleOnAll, term: term, floor: best, led: leader.leader, founding: founding}
}

// stands reports whether what an earlier round of this run has settled needs no change, given the best log that has answered.
//
// A later round is only for a floor that no log has any more, or for a newer view. To settle again would spend and doubt the term of
// any election that is under way, so none that takes longer than roundTicks would ever end. To end the round with no effect is safe:
// the invariant has held since the first, and this replica has voted by it, as it would have if no timer had begun this one.
func (r *recovery) stands(known entry.View, best entry.Position) bool {
	return r.settled && known.Same(r.settledIn) && !best.Behind(r.floor)
}

func (a standing) counts() bool { return !a.damaged }

// askedTooEarly reports whether the open round's answers may be from before a suspension was committed.
func (r *recovery) askedTooEarly(known entry.View) bool {
	return len(known.Suspended()) > 0 && !known.Same(r.view)
}

// mustAskAgain reports whether the answers, which are of different moments, could all have missed a commit or an election.
//
// A leader counts an earlier run's acknowledgement until it hears of this one. So it can commit with a peer that has already
// answered, lose its own disk, and answer then. And a peer can catch up after its answer, and another lose its disk before
// its own. Neither can happen unseen if every voter answers twice in one run. Both take a second lost disk, which
// fewer than five voters cannot afford anyway.
func (r *recovery) mustAskAgain(s *survey) bool {
	voters := s.known.Voters()
	return len(voters) >= 5 && slices.ContainsFunc(voters, func(name string) bool {
		_, answered := r.earlier[name]
		return !answered && name != s.self && !slices.Contains(s.excused(), name)
	})
}

// silent names the replicas that the open round needs, and that have not answered at all.
func (r *recovery) silent(s *survey) []string {
	if r.nonce == 0 {
		return nil
	}
	return s.awaited(func(standing) bool { return true })
}

// learnerAtFloor names a learner that may have been promoted, if only such a one has the best log. It cannot lead.
func (r *recovery) learnerAtFloor(s *survey) (name string, found bool) {
	_, best := s.tally(s.known.Voters())
	for _, name := range slices.Sorted(maps.Keys(r.answers)) {
		if r.answers[name].last == r.floor && best.Behind(r.floor) {
			return name, true
		}
	}
	return "", false
}
