package replica

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/clock"
	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/pki/identity"
)

var announcingLeadersEpoch = version.Since(version.V5, "the leader's epoch passing through two followers")

// towardsLeader names the peer that coordinators' requests are passed on to, or nobody. That is the
// leader if this replica hears it, and otherwise a follower that does.
func (r *Replica) towardsLeader(status consensus.Status) (next string, direct bool) {
	if leader := r.measured.leader(status.Cluster, status.Term); leader != "" && status.Led {
		return leader, true
	}
	m := &r.measured
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(m.announcements)) {
		b := m.announcements[name]
		if b.value.HearsLeader && b.value.Cluster == status.Cluster && b.value.Term >= status.Term && time.Since(b.at) < rpc.Silence &&
			!status.Leader && !status.Excluded() {
			return name, false
		}
	}
	return "", false
}

// relayedClock returns the time to tell a coordinator whose requests would go on to the named peer. A follower that is cut off
// or behind may not have applied the last epoch, and challenges that were issued in its own would already have expired.
// If that peer is itself a follower, it may be the one that is behind.
func (r *Replica) relayedClock(own *rpc.Announcement, next string) clock.Reading {
	m := &r.measured
	m.mu.Lock()
	defer m.mu.Unlock()
	told, b := own.Clock, m.announcements[next]
	switch {
	case b.value == nil:
	case b.value.LeadersEpoch != 0:
		told.Epoch, told.Ledger = b.value.LeadersEpoch, b.value.LeadersTime+time.Since(b.at)
	case b.value.Clock.Epoch == told.Epoch:
	case b.value.Leader || b.value.Clock.Epoch != 0 && b.value.Verdicts >= own.Verdicts:
		told.Epoch, told.Ledger = b.value.Clock.Epoch, b.value.Clock.Ledger+time.Since(b.at)
	}
	return told
}

// addLeadersEpoch is for an announcement to another replica, which may relay through this one and have missed the same epoch.
// Clock stays this replica's own, since replicas count on from each other's.
func (r *Replica) addLeadersEpoch(own *rpc.Announcement, leader string) {
	if present := r.relayedClock(own, leader); present.Epoch != own.Clock.Epoch {
		own.LeadersEpoch, own.LeadersTime = present.Epoch, present.Ledger
	}
}

// answerRelayed passes a coordinator's request on towards the leader, or carries it out if this replica leads.
func (r *Replica) answerRelayed(c *call, from identity.Peer, f rpc.Frame) ([]byte, error) {
	status := r.currentStatus()
	_, member := status.View.Replica(from.Name)
	if status.Leader && (member || from.Role == identity.Coordinator) {
		f.Kind &^= rpc.Relayed
		return r.answer(c, identity.Coordinator, f)
	}
	next, direct := r.towardsLeader(status)
	link := r.peers.relay(next, f.Kind.Bulk())
	// What a member has passed on goes only to the leader itself, so nothing goes round in a circle.
	if link == nil || from.Role != identity.Coordinator && (!member || !direct) {
		return nil, fmt.Errorf("%w: this replica cannot reach a leader", rpc.ErrElsewhere)
	}
	reply, err := link.Exchange(r.ctx, c.ctx.Done(), f)
	c.marks = reply.Marks
	return reply.Payload, err
}
