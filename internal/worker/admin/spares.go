package admin

import (
	"context"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/ledger"
	"regioncheck/internal/pki/identity"
)

// DeadAfter outlasts a reboot, since a replica that is replaced is revoked for good. Only tests change it.
var DeadAfter = 5 * time.Minute

const (
	sparesEvery = 5 * time.Second
	stepTimeout = 30 * time.Second
)

// A replacement is a spare on its way to a dead replica's place. The catalog holds one at most.
type replacement struct {
	Spare string `json:"spare"`
	Dead  string `json:"dead"`
	// Joined tells the dead replica from a successor with its name.
	Joined string `json:"joined"`
}

var replacements = catalog.NewKind[replacement]("replacement").Unlisted()

// spares puts a spare in the place of a dead replica of its zone. Every coordinator takes these steps, and each is safe to repeat.
//
//  1. The spare copies the ledger as a learner. If it dies, another spare is called on. The ledger itself has suspended
//     the dead replica, and reinstates it if it returns.
//  2. The dead replica leaves the membership, and only then does the leader give the spare a vote. Otherwise that vote
//     would raise the quorum, and the spare's death stop the ledger.
//  3. The dead replica is revoked.
type spares struct {
	service
	// lapses has the replicas that have taken no part at any look for some time.
	lapses map[string]lapse
}

// A lapse says since when a replica has taken no part, and what it had applied then.
type lapse struct {
	since   time.Time
	applied uint64
}

// KeepReplicas replaces dead replicas with spares, until ctx ends.
func KeepReplicas(ctx context.Context, config Config) {
	s := &spares{service: service{Config: config}}
	for sleep.For(ctx, sparesEvery) == nil {
		if err := s.step(ctx); err != nil && ctx.Err() == nil {
			s.Log.Warn("cannot look after the spare replicas", "error", err)
		}
	}
}

func sparesIn(snapshot *catalog.Snapshot) []*enrol.Node {
	return slices.DeleteFunc(enrol.WithRole(snapshot, identity.Ledger), func(n *enrol.Node) bool { return !n.Spec.Spare })
}

// outsidersProblem says what is wrong with an enrolled replica that is no member. Nothing is with a spare that waits.
func (s *service) outsidersProblem(ctx context.Context, replica api.NodeSpec) string {
	switch {
	case !replica.Spare:
		return "is not in the ledger: run its join again, or 'regioncheck replica replace', or remove it"
	case !s.Replicas.Reaches(replica.Name):
		return "is a spare, and does not answer"
	case !s.Replicas.StoresNothing(ctx, replica.Name):
		return "is a spare that may have a copy of the ledger, which no erasure reaches: if that lasts, stop it and empty its data folder"
	}
	return ""
}

func (s *spares) step(ctx context.Context) error {
	before := s.lapses
	s.lapses = map[string]lapse{}
	if _, begun := replacements.Get(s.Catalog.Snapshot(), ""); !begun && len(sparesIn(s.Catalog.Snapshot())) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	status, err := s.Replicas.Status(ctx)
	if err != nil || status.Leader == "" {
		return err
	}
	snapshot, err := s.Catalog.Sync(ctx)
	if err != nil {
		return err
	}
	leader, _ := memberOf(status, status.Leader)
	for _, m := range status.Members {
		if !takesNoPart(m, leader) {
			continue
		}
		l, known := before[m.Name]
		if !known || m.Applied > l.applied {
			l = lapse{since: time.Now(), applied: m.Applied}
		}
		s.lapses[m.Name] = l
	}
	if r, begun := replacements.Get(snapshot, ""); begun {
		return s.carryOn(ctx, snapshot, status, *r)
	}
	return s.begin(ctx, snapshot, status)
}

// takesNoPart reports whether a member is silent, or says that it cannot work, as with a dead disk. One that only the
// leader cannot reach does not count, since the fault may be the leader's.
func takesNoPart(m, leader ledger.Member) bool {
	if m.Learner {
		return !m.Up || m.Problem != "" || len(m.Waiting) > 0
	}
	cannotStart := m.Recovering && m.Problem != "" && !m.Excluded
	return slices.Contains(leader.Behind, m.Name) && (!m.Up || cannotStart)
}

func (s *spares) isDead(name string) bool {
	l, lapsed := s.lapses[name]
	return lapsed && time.Since(l.since) >= DeadAfter
}

func works(m ledger.Member) bool { return m.Up && !m.Learner && !m.Recovering && m.Problem == "" }

// hasCopied reports whether a learner has all that the ledger had when it was added.
func hasCopied(m ledger.Member) bool { return m.Up && m.Led && !m.Recovering && m.Problem == "" }

func memberOf(status ledger.Status, name string) (ledger.Member, bool) {
	if i := slices.IndexFunc(status.Members, func(m ledger.Member) bool { return m.Name == name }); i >= 0 {
		return status.Members[i], true
	}
	return ledger.Member{}, false
}

// nextSpare picks a spare of a zone that answers. It takes them in turn after the named one, so that two bad ones do not keep out a third.
func (s *spares) nextSpare(snapshot *catalog.Snapshot, status ledger.Status, zone, after string) (name string, found bool) {
	var names []string
	for _, spare := range sparesIn(snapshot) {
		_, inUse := memberOf(status, spare.Spec.Name) // A restore can make a member of one.
		if !inUse && spare.Spec.Zone == zone && s.Replicas.Reaches(spare.Spec.Name) && !isLeaving(snapshot, spare) {
			names = append(names, spare.Spec.Name)
		}
	}
	if len(names) == 0 {
		return "", false
	}
	slices.Sort(names)
	next, _ := slices.BinarySearch(names, after)
	return names[next%len(names)], true
}

func (s *spares) begin(ctx context.Context, snapshot *catalog.Snapshot, status ledger.Status) error {
	for _, dead := range enrol.WithRole(snapshot, identity.Ledger) {
		if m, _ := memberOf(status, dead.Spec.Name); m.Learner || !s.isDead(dead.Spec.Name) {
			continue
		}
		spare, found := s.nextSpare(snapshot, status, dead.Spec.Zone, "")
		if !found {
			continue
		}
		s.Log.Warn("replacing a dead replica with a spare", "replica", dead.Spec.Name, "spare", spare)
		return s.Catalog.Update(ctx, func(tx *catalog.Tx) error {
			_, begun := replacements.Read(tx, "")
			if now, _ := enrol.Nodes.Read(tx, dead.Spec.Name); !begun && now.Joined == dead.Joined {
				replacements.Put(tx, "", replacement{Spare: spare, Dead: dead.Spec.Name, Joined: dead.Joined})
			}
			return nil
		})
	}
	return nil
}

func (s *spares) carryOn(ctx context.Context, snapshot *catalog.Snapshot, status ledger.Status, r replacement) error {
	for _, other := range sparesIn(snapshot) { // These were called on earlier, and given up.
		if m, _ := memberOf(status, other.Spec.Name); m.Learner && m.Name != r.Spare {
			return s.setMember(ctx, other.Spec, false)
		}
	}
	spare, enrolled := enrol.Nodes.Get(snapshot, r.Spare)
	dead, deadEnrolled := enrol.Nodes.Get(snapshot, r.Dead)
	deadEnrolled = deadEnrolled && dead.Joined == r.Joined
	mayReturn := deadEnrolled && !isLeaving(snapshot, dead)
	successor, called := memberOf(status, r.Spare)
	votes := called && !successor.Learner
	old, stillMember := memberOf(status, r.Dead)
	_, lapsed := s.lapses[r.Dead]
	switch {
	case !enrolled || isLeaving(snapshot, spare): // An operator has taken over.
		if mayReturn && !stillMember {
			return s.setMember(ctx, dead.Spec, true)
		}
		return s.callOff(ctx, r)
	// Two coordinators can each remove one of the two. So no look both removes one and ends the replacement, and the next mends that.
	case votes && stillMember && deadEnrolled:
		return s.setMember(ctx, dead.Spec, false)
	case votes: // If it has died since, it is replaced in its turn.
		return s.finish(ctx, r)
	case works(old) && s.isDead(r.Spare):
		return s.setMember(ctx, spare.Spec, false)
	case works(old) && !called:
		return s.callOff(ctx, r)
	case deadEnrolled && lapsed && !old.Learner && hasCopied(successor):
		return s.setMember(ctx, dead.Spec, false)
	case !called:
		return s.setMember(ctx, spare.Spec, true)
	case mayReturn && !stillMember && s.Replicas.Reaches(r.Dead): // The spare has failed just short of its vote.
		return s.setMember(ctx, dead.Spec, true)
	case !s.isDead(r.Spare):
		return nil
	}
	if next, found := s.nextSpare(snapshot, status, spare.Spec.Zone, r.Spare); found {
		s.Log.Warn("giving up a dead spare for another", "replica", r.Dead, "dead_spare", r.Spare, "spare", next)
		return s.Catalog.Update(ctx, func(tx *catalog.Tx) error {
			if now, _ := replacements.Read(tx, ""); now == r {
				replacements.Put(tx, "", replacement{Spare: next, Dead: r.Dead, Joined: r.Joined})
			}
			return nil
		})
	}
	return nil
}

func (s *spares) callOff(ctx context.Context, r replacement) error {
	return s.end(ctx, r, func(*catalog.Tx) error { return nil })
}

// finish revokes the dead replica, whose vote the spare now has.
func (s *spares) finish(ctx context.Context, r replacement) error {
	return s.end(ctx, r, func(tx *catalog.Tx) error {
		if node, known := enrol.Nodes.Read(tx, r.Spare); known {
			tx.Describe("put the spare %s in the place of %s", r.Spare, r.Dead)
			node.Spec.Spare = false
			enrol.Nodes.Put(tx, r.Spare, node)
		}
		if dead, err := enrol.Read(tx, r.Dead); err == nil && dead.Joined == r.Joined {
			return s.Registry.Remove(tx, dead)
		}
		return nil
	})
}

// end makes a replacement's last change, unless another coordinator has.
func (s *spares) end(ctx context.Context, r replacement, change func(*catalog.Tx) error) error {
	return s.Catalog.Update(ctx, func(tx *catalog.Tx) error {
		if now, _ := replacements.Read(tx, ""); now != r {
			return nil
		}
		takeTurn(tx)
		replacements.Delete(tx, "")
		return change(tx)
	})
}
