package replica

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/placement"
	"regioncheck/internal/ledger/rpc"
)

const (
	// placeTicks is how often the network is looked at.
	placeTicks = 2
	// reportLife is how long a coordinator's report counts.
	reportLife = time.Second
	// preferredKey holds, in the catalog, the name of the replica that an operator wants to lead.
	preferredKey = "ledger/preferred"
)

type timed[T any] struct {
	value T
	at    time.Time
}

// measurements are what a replica has been told of the network, and what it tells others.
type measurements struct {
	mu            sync.Mutex
	announcements map[string]timed[*rpc.Announcement]
	reports       map[uint64]timed[placement.Coordinator]
	own           placement.Replica
	heirs         []string
	// fitSince has when each peer began to say that it is fit.
	fitSince map[string]time.Time
	// mostAreFull is countFull's result.
	mostAreFull atomic.Bool
}

func (m *measurements) hear(name string, b *rpc.Announcement) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if before := m.announcements[name].value; before == nil || !before.Measured.Fit {
		m.fitSince[name] = time.Now()
	}
	if m.announcements[name] = (timed[*rpc.Announcement]{b, time.Now()}); b == nil {
		delete(m.announcements, name)
	}
}

// leader names the peer that is heard to lead in the given cluster and term, or is empty.
func (m *measurements) leader(cluster, term uint64) string {
	m.mu.Lock()
	defer m.mu.Unlock()
	for name, b := range m.announcements {
		if b.value.Leader && b.value.Cluster == cluster && b.value.Term == term && time.Since(b.at) < rpc.Silence {
			return name
		}
	}
	return ""
}

// heirsOf returns the followers in the leader's order.
func (m *measurements) heirsOf(leader string) []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(m.heirs), func(name string) bool { return name == leader })
}

func (m *measurements) lackedBy(name string) []entry.Mark {
	m.mu.Lock()
	defer m.mu.Unlock()
	if b := m.announcements[name].value; b != nil {
		return b.Lacks
	}
	return nil
}

func (e *engine) report(_ *call, request []byte) ([]byte, error) {
	report, err := rpc.DecodeReport(request)
	if err != nil {
		return nil, entry.ErrInvalid
	}
	e.measured.mu.Lock()
	defer e.measured.mu.Unlock()
	e.measured.reports[report.Client] = timed[placement.Coordinator]{report.Coordinator, time.Now()}
	return nil, nil
}

// place gives the node the measured network. A leader hands over if another would do better.
func (e *engine) place() {
	if e.syncs.sample(e.ticks); e.ticks%placeTicks != 0 {
		return
	}
	e.countFull()
	e.credits.overflowing.Store(e.peers.overflowing(e.status.View))
	name, voters := e.cfg.Identity.Name, e.status.View.Voters()
	own := placement.Replica{
		Fit: !e.status.Recovering && e.rollback.settling.over() && !e.full(), Unable: e.unable(),
		Sync: e.syncs.usual(), Apply: e.applying.each(time.Now()), RoundTrips: placement.RoundTrips{},
	}
	var longest time.Duration
	for peer, link := range e.peers.all() {
		e.node.SetGrace(peer, link.Grace())
		if roundTrip, heard := link.RoundTrip(); heard && slices.Contains(voters, peer) {
			own.RoundTrips[peer], longest = roundTrip, max(longest, roundTrip)
			if lately, heard := link.Lately(); heard && !e.status.Leader {
				own.RoundTrips[peer] = lately
			}
		}
	}
	network := placement.Network{Replicas: map[string]placement.Replica{name: own}, Quorum: e.status.View.Quorum()}
	if e.status.Leader {
		network.Preferred = e.preferred()
	}

	m, now := &e.measured, time.Now()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.own = own
	for peer, b := range m.announcements {
		if now.Sub(b.at) < rpc.Silence && b.value.Term == e.status.Term && slices.Contains(voters, peer) {
			if network.Replicas[peer] = b.value.Measured; b.value.Leader {
				m.heirs = b.value.Heirs
			}
		}
	}
	maps.DeleteFunc(m.reports, func(_ uint64, r timed[placement.Coordinator]) bool { return now.Sub(r.at) > reportLife })
	for _, r := range m.reports {
		network.Coordinators = append(network.Coordinators, r.value)
	}
	var ranked []placement.Candidate
	if e.status.Leader {
		network.Leader, network.Queue = name, max(m.late(now), e.peers.queue())
		// Verdicts would wait for an heir that serves nobody yet.
		ranked = slices.DeleteFunc(network.Rank(), func(c placement.Candidate) bool {
			return c.Name != name && now.Sub(m.fitSince[c.Name]) < cmp.Or(e.cfg.Settle, settle)
		})
		m.heirs = nil
		for _, c := range ranked {
			m.heirs = append(m.heirs, c.Name)
		}
		// A fed follower's log is the shorter, so it would waste its turn in an election.
		slices.SortStableFunc(m.heirs, func(a, b string) int {
			return cmp.Compare(codec.Flag(e.node.Batched(a), 1), codec.Flag(e.node.Batched(b), 1))
		})
	}
	e.distances.Note(now, network.Replicas)
	e.node.SetDistances(e.distances)
	e.node.SetNetwork(longest, m.heirs)
	e.node.SetWriteTime(network.QuorumSync())
	if e.status.Led {
		e.mover.Follow(now, e.status.Term)
	}
	if e.seekRelief(now, own.Unable, ranked) {
		return
	}
	if heir, move := e.mover.Heir(now, name, ranked); move && e.node.HandOverTo(heir) {
		if e.metrics.moves.Inc(); network.Starved(own) {
			e.applying.hold(now)
		}
		e.cfg.Log.Info("handing the lead to a replica that would save verdicts sooner", "to", heir, "costs", fmt.Sprint(ranked))
	}
}

// preferred returns the operator's choice of leader, or "".
func (e *engine) preferred() string {
	if e.preference.Load() == nil || e.preference.Load().Rev != e.store.Applied().Rev {
		choice := entry.Entry{Rev: e.store.Applied().Rev}
		rows, err := e.store.Scan(entry.Range{From: preferredKey, To: preferredKey + "\x00"})
		if e.failed(err) == nil && len(rows.Entries) > 0 {
			choice.Value = rows.Entries[0].Value
		}
		e.preference.Store(&choice)
	}
	return string(e.preference.Load().Value)
}

// prefer saves the operator's choice of leader. An empty name withdraws it.
func (e *engine) prefer(_ *call, request []byte) ([]byte, error) {
	var id entry.TxnID
	name := string(request[copy(id[:], request):])
	txn := entry.Txn{Put: []entry.KV{{Key: preferredKey, Value: []byte(name)}}}
	if voters := e.currentStatus().View.Voters(); name != "" && !slices.Contains(voters, name) {
		return nil, fmt.Errorf("%w: %q is not one of the voters %v", entry.ErrInvalid, name, voters)
	}
	_, err := e.propose(entry.KindTxn, txn.Append(nil, id))
	return nil, err
}
