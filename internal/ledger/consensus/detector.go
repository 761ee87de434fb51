package consensus

import (
	"regioncheck/internal/ledger/entry"
)

const (
	// A voter is suspended once no replica has seen it work for silenceTicks, or for deathTicks if it has closed its connection.
	silenceTicks, deathTicks = 120, 8
	// A replica tells the others that a voter works for vouchTicks after it has seen so.
	vouchTicks = 3 * greetTicks
)

// A detector is the failure detector: what a replica knows of whether its peers work, by itself and from the others.
// It decides when to suspend or resign, and nothing that is saved depends on it. A replica never suspects itself.
type detector struct {
	self string
	// now is the node's count of ticks.
	now *int
	// patience is how many ticks of silence make a replica gone. leeway is what distance and congestion add to deathTicks.
	patience int
	leeway   func(name string) int

	peers map[string]liveness
}

// liveness is the detector's knowledge of one peer.
type liveness struct {
	// seenAt is the tick of the last answer that showed it at work, and vouchedAt the last at which another replica said so. Tick 0 is never.
	seenAt, vouchedAt int
	// stuckAt is the tick of its last answer, if that did not show it at work.
	stuckAt int
	// closed says that it has closed its connection since.
	closed bool
}

// noteAnswer takes a peer's own account. One whose log is damaged, or whose disk finishes none of its writes, is as good as silent.
func (d *detector) noteAnswer(name string, a standing) {
	l := d.peers[name]
	if !a.stalled && !a.damaged {
		l = liveness{seenAt: *d.now, vouchedAt: l.vouchedAt}
	} else {
		l.stuckAt = *d.now
	}
	d.peers[name] = l
}

// works reports whether the named peer has just been at work. Its own word that it is not outweighs another's, which is older.
func (d *detector) works(name string) bool {
	l := d.peers[name]
	return d.silence(name) < vouchTicks && (l.stuckAt == 0 || *d.now-l.stuckAt >= vouchTicks)
}

// noteVouched takes what another replica's seen has returned for a view.
func (d *detector) noteVouched(view entry.View, bits uint64) {
	for i, replica := range view.Replicas {
		if bits>>i&1 == 1 {
			l := d.peers[replica.Name]
			l.vouchedAt = *d.now
			d.peers[replica.Name] = l
		}
	}
}

func (d *detector) noteClosed(name string) {
	l := d.peers[name]
	l.closed = true
	d.peers[name] = l
}

func (d *detector) forget(name string) { delete(d.peers, name) }

// sees reports whether this replica has just seen the named one work.
func (d *detector) sees(name string) bool {
	l := d.peers[name]
	return l.seenAt > 0 && *d.now-l.seenAt < vouchTicks && !l.closed
}

// seen has a bit for each replica of a view that this one sees.
func (d *detector) seen(view entry.View) (bits uint64) {
	for i, replica := range view.Replicas {
		if d.sees(replica.Name) {
			bits |= 1 << i
		}
	}
	return bits
}

// silence counts the ticks since any replica saw the named one work. A voter that only the leader cannot reach keeps its vote,
// since the next leader may need it.
func (d *detector) silence(name string) int {
	if name == d.self {
		return 0
	}
	l := d.peers[name]
	return *d.now - max(l.seenAt, l.vouchedAt)
}

// isFailing reports whether the named replica will be gone if nothing more is heard of it.
func (d *detector) isFailing(name string) bool {
	return d.silence(name) >= vouchTicks || d.peers[name].closed
}

func (d *detector) isGone(name string) bool {
	if d.peers[name].closed && d.silence(name) >= deathTicks+d.leeway(name) {
		return true
	}
	return d.silence(name) >= d.patience
}

func (d *detector) isBack(name string) bool {
	return d.silence(name) < min(greetTicks, *d.now) && !d.isGone(name)
}

// isPresent reports whether this replica has itself seen the named one work in the last heardTicks.
func (d *detector) isPresent(name string) bool {
	return name == d.self || *d.now-d.peers[name].seenAt < heardTicks
}

// diskWork follows a replica's own writes.
type diskWork struct {
	writing int // how many have been handed out, and are not done
	movedAt int // the tick at which one was last done, or the disk was last idle
}

func (d *diskWork) begin(now int) {
	if d.writing == 0 {
		d.movedAt = now
	}
	d.writing++
}

func (d *diskWork) finish(now int) {
	d.writing--
	d.movedAt = now
}

// stalled reports whether the disk has work, and has finished none of late.
func (d *diskWork) stalled(now int) bool { return d.writing > 0 && now-d.movedAt > vouchTicks }
