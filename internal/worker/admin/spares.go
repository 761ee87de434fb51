package admin

import (
	"context"
	"slices"
	"time"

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

// spares puts a spare in the place of a dead replica of its zone. The spare copies the ledger as a learner, the leader gives it a vote
// once it has caught up, and only then is the dead one removed and revoked. Every coordinator takes these steps, and each is safe to repeat.
type spares struct {
	service
	// deadSince has the voters that neither this coordinator nor the leader has heard at any look since then.
	deadSince map[string]time.Time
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

func (s *spares) step(ctx context.Context) error {
	before := s.deadSince
	s.deadSince = map[string]time.Time{}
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
		if since, known := before[m.Name]; !m.Up && slices.Contains(leader.Behind, m.Name) {
			if !known {
				since = time.Now()
			}
			s.deadSince[m.Name] = since
		}
	}
	if r, begun := replacements.Get(snapshot, ""); begun {
		return s.carryOn(ctx, snapshot, status, *r)
	}
	return s.begin(ctx, snapshot, status)
}

func memberOf(status ledger.Status, name string) (ledger.Member, bool) {
	if i := slices.IndexFunc(status.Members, func(m ledger.Member) bool { return m.Name == name }); i >= 0 {
		return status.Members[i], true
	}
	return ledger.Member{}, false
}

func (s *spares) begin(ctx context.Context, snapshot *catalog.Snapshot, status ledger.Status) error {
	for _, dead := range enrol.WithRole(snapshot, identity.Ledger) {
		if since, silent := s.deadSince[dead.Spec.Name]; !silent || time.Since(since) < DeadAfter {
			continue
		}
		for _, spare := range sparesIn(snapshot) {
			_, inUse := memberOf(status, spare.Spec.Name) // A restore can make a member of one.
			if inUse || spare.Spec.Zone != dead.Spec.Zone || !s.Replicas.Reaches(spare.Spec.Name) || isLeaving(snapshot, spare) {
				continue
			}
			s.Log.Warn("replacing a dead replica with a spare", "replica", dead.Spec.Name, "spare", spare.Spec.Name)
			return s.Catalog.Update(ctx, func(tx *catalog.Tx) error {
				_, begun := replacements.Read(tx, "")
				if now, _ := enrol.Nodes.Read(tx, dead.Spec.Name); !begun && now.Joined == dead.Joined {
					replacements.Put(tx, "", replacement{Spare: spare.Spec.Name, Dead: dead.Spec.Name, Joined: dead.Joined})
				}
				return nil
			})
		}
	}
	return nil
}

func (s *spares) carryOn(ctx context.Context, snapshot *catalog.Snapshot, status ledger.Status, r replacement) error {
	spare, enrolled := enrol.Nodes.Get(snapshot, r.Spare)
	if !enrolled || isLeaving(snapshot, spare) { // An operator has taken over.
		return s.end(ctx, r, func(*catalog.Tx) error { return nil })
	}
	switch m, isMember := memberOf(status, r.Spare); {
	case !isMember:
		return s.setMember(ctx, spare.Spec, true)
	case !m.Up || m.Learner || m.Recovering || m.Problem != "":
		return nil
	}
	if dead, known := enrol.Nodes.Get(snapshot, r.Dead); known && dead.Joined == r.Joined {
		if err := s.setMember(ctx, dead.Spec, false); err != nil {
			return err
		}
	}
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
