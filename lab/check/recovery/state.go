package main

import "math/bits"

const (
	maxReplicas     = 6 // five, and the original of a copy
	maxCoordinators = 3
	maxEntries      = 12
	// A term is an era in its high bits, and a count of elections in these low ones.
	countBits = 4
)

// A set has a bit for each replica, or for each coordinator.
type set uint8

func only(i int) set         { return 1 << i }
func firstOf(n int) set      { return 1<<n - 1 }
func (s set) has(i int) bool { return s&only(i) != 0 }
func (s set) size() int      { return bits.OnesCount8(uint8(s)) }

// A ref names an entry by the order in which entries were written. It also names the log that ends there.
// Entry 0 is where the search starts, so a disk that has only that is empty.
type ref uint8

// An entry stands for a verdict. It may also change who is out, or who is on the roster.
type entry struct {
	parent      ref
	term, index uint8
	out         set   // the replicas that count in no quorum, from this entry on
	learners    set   // the replicas that have no vote, once this entry is applied
	roster      set   // the coordinators that may return verdicts, from this entry on
	joining     set   // those on the roster that may not do so yet
	ticket      uint8 // the latest that a coordinator had when it vouched for another
	acks        set   // what its leader has counted, until it is committed
	// committed is set once its own leader has counted a majority. The reply may then arrive at any time.
	committed bool
	returned  bool
	// heldByAll is set if somebody is joining, and there has been a moment at which every replica followed with this entry.
	heldByAll bool
	// fenced is set if its leader refused the original of a copied replica when it was written. Whoever takes it learns that.
	fenced bool
}

type role uint8

const (
	starting role = iota // its round is open, and it takes no part
	follower
	leader
)

type replica struct {
	role  role
	term  uint8
	log   ref
	floor ref // it votes for no log that is behind this
	// forgot is set from the loss of its disk until it has caught up. Only the fault bound reads it.
	forgot bool
	round  round
}

// A round is what a starting replica has been told so far.
type round struct {
	heard set
	// earlier were heard before it asked again, in the same run. ended have restarted since they were last heard.
	earlier, ended set
	trusted        uint8 // how many of them had closed their own rounds
	term           uint8
	best           ref
	led            bool // a leader has answered, and leaders is the latest one's log
	leaders        ref
	// held has a bit for each entry of those logs, and sure is the last that was known to be committed.
	held [2]uint8
	sure ref

	promised set   // the coordinators that have promised the ticket
	ticket   uint8 // a term
	mark     ref   // the latest that they gave
	named    set   // the rosters of their marks
}

type coordinator struct {
	mark   ref
	ticket uint8
	// barrier is the first entry that was written after its last promise, start or admission.
	barrier ref
	// restarted is set while all that it knows comes from its disk.
	restarted bool
	// fenced is set once it has promised a run that knows of the copy.
	fenced bool
}

// A state is the whole cluster. It has only bytes, so that it can be hashed as it lies in memory.
type state struct {
	replicas     [maxReplicas]replica
	coordinators [maxCoordinators]coordinator
	entries      [maxEntries]entry
	written      ref // how many entries there are
	restarts     uint8
	putBack      uint8 // how many coordinators have been
	clock        uint8 // the last ticket, if tickets go by the clocks too
	// copied has the replica that runs twice, if any, and told those that have heard of its copy.
	copied, told set
	forced       bool
}

// behind orders logs as Raft does.
func (s *state) behind(a, b ref) bool {
	x, y := &s.entries[a], &s.entries[b]
	return x.term < y.term || x.term == y.term && x.index < y.index
}

func (s *state) later(a, b ref) ref {
	if s.behind(a, b) {
		return b
	}
	return a
}

func (s *state) holds(log, e ref) bool {
	for log > e {
		log = s.entries[log].parent
	}
	return log == e
}

// lastCommitted credits a log's holder with all that could be known, which is the least cautious that it can be.
func (s *state) lastCommitted(log ref) ref {
	for !s.entries[log].committed {
		log = s.entries[log].parent
	}
	return log
}

func (r *round) hold(s *state, log ref) {
	for ; log > 0; log = s.entries[log].parent {
		r.held[log/8] |= 1 << (log % 8)
	}
}

func (r *round) holds(e ref) bool { return r.held[e/8]&(1<<(e%8)) != 0 }

// A harm is a broken promise. Later ones are worse.
type harm uint8

const (
	harmless harm = iota
	termReused
	verdictLost
	verdictTwice
)

func (h harm) String() string {
	return [...]string{"safe", "two leaders wrote in one term", "a returned verdict is lost", "two verdicts were returned for one place in the log"}[h]
}

// harm compares the branches of the log. A verdict is lost once a leader that is later than the one who committed it lacks it.
func (s *state) harm() (worst harm) {
	for a := range s.written {
		for b := range s.written {
			x, y := &s.entries[a], &s.entries[b]
			switch {
			case s.holds(a, b) || s.holds(b, a):
			case x.returned && y.returned:
				return verdictTwice
			case x.returned && x.term < y.term:
				worst = verdictLost
			case x.term == y.term:
				worst = max(worst, termReused)
			}
		}
	}
	return worst
}

// canonical renames the replicas in the order of their states, since no rule depends on their names.
func (s *state) canonical(n int) state {
	var keys [maxReplicas]uint64
	var order, place [maxReplicas]int
	for i := range n {
		keys[i] = s.sortKey(i)
		j := i
		for ; j > 0 && keys[order[j-1]] < keys[i]; j-- {
			order[j] = order[j-1]
		}
		order[j] = i
	}
	for to, from := range order[:n] {
		place[from] = to
	}
	for original := n; original < maxReplicas; original++ {
		place[original] = original
	}
	rename := func(old set) (renamed set) {
		for ; old != 0; old &= old - 1 {
			renamed |= only(place[bits.TrailingZeros8(uint8(old))])
		}
		return renamed
	}
	c := *s
	c.copied, c.told = rename(s.copied), rename(s.told)
	for to, from := range order[:n] {
		c.replicas[to] = s.replicas[from]
		c.replicas[to].round.heard = rename(s.replicas[from].round.heard)
		c.replicas[to].round.earlier = rename(s.replicas[from].round.earlier)
		c.replicas[to].round.ended = rename(s.replicas[from].round.ended)
	}
	for e := range s.written {
		c.entries[e].out = rename(s.entries[e].out)
		c.entries[e].learners = rename(s.entries[e].learners)
		c.entries[e].acks = rename(s.entries[e].acks)
	}
	return c
}

func (s *state) sortKey(i int) uint64 {
	r := &s.replicas[i]
	key := uint64(r.role)<<20 | uint64(r.term)<<12 | uint64(r.log)<<8 | uint64(r.floor)<<4 | uint64(r.round.heard.size())<<1
	if r.forgot {
		key |= 1
	}
	for e := range s.written {
		key = key<<2 | uint64(s.entries[e].out>>i&1)<<1 | uint64(s.entries[e].acks>>i&1)
	}
	return key
}
