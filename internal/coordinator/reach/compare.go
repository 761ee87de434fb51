package reach

import (
	"context"
	"fmt"
	"slices"
	"time"

	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/pki/identity"
)

// A coordinator cannot tell alone whether verifiers have failed, or its own resolver, firewall or routes. So while it
// lacks any verifier, it asks the other coordinators which ones they can use. journal/lone-faults.md has the reasons.

const (
	sightPath = "/v1/peer-sight"
	// The others are asked every compareEvery, and at once when this coordinator's sight changes.
	compareEvery = time.Second
	// answerLife is how long a peer's answer is used. It is long enough for the next one to be lost.
	answerLife = 3 * compareEvery
	// answerLimit is how long a comparison waits for a peer. It allows for a new connection on a long route.
	answerLimit = time.Second
	// CompareLimit is the longest time from a loss to the end of its comparison.
	CompareLimit = 2*tick + answerLimit
)

// A Sight is what one coordinator can use.
type Sight struct {
	Ready bool `json:"ready"`
	// SlowDisk says that its verdicts wait for its own disk. 0.5.1 does not say.
	SlowDisk bool `json:"slow_disk,omitzero"`
	// Usable names the verifiers that its challenges may have, and Listed counts those that the catalog has in service.
	Usable []string `json:"usable"`
	Listed int      `json:"listed"`
	// OverUDP and OverWebSocket name those of Usable that answered its latest test on that transport.
	OverUDP       []string `json:"over_udp"`
	OverWebSocket []string `json:"over_websocket"`
}

// A Peer is another coordinator, which is ready and can use some verifier that this one cannot.
type Peer struct {
	Name    string
	askedAt time.Time
	// usable has its verifiers. The value says whether this coordinator could use that one too when it asked.
	usable map[string]bool
	// outdone is set if it has all of this coordinator's verifiers, and over twice as many.
	outdone error
}

// CanUse reports whether the peer can use a verifier, given whether this coordinator now can. One that this coordinator
// has lost since it asked is taken as lost there too. Otherwise two coordinators could send callers to each other.
func (p *Peer) CanUse(verifier string, usableHere bool) bool {
	wasUsableHere, usable := p.usable[verifier]
	return usable && (usableHere || !wasUsableHere)
}

// Better returns the peers that have lately had verifiers which this coordinator lacks.
func (m *Monitor) Better() (peers []*Peer) {
	for _, value := range m.better.Range {
		if peer := value.(*Peer); time.Since(peer.askedAt) < answerLife {
			peers = append(peers, peer)
		}
	}
	return peers
}

// Outdone returns an error if this coordinator lacks most of the verifiers that another can use, and has none that the
// other lacks. Nothing is then lost if all callers go there.
func (m *Monitor) Outdone() error {
	for _, peer := range m.Better() {
		if peer.outdone != nil {
			return peer.outdone
		}
	}
	return nil
}

// Outpaced is for a coordinator whose disk is slow. It returns an error if another is ready, has no slow disk, and is not Outdone
// by this one. So two never leave the work to each other.
func (m *Monitor) Outpaced() error {
	for name, askedAt := range m.quicker.Range {
		if time.Since(askedAt.(time.Time)) < answerLife {
			return fmt.Errorf("the disk of this coordinator's credentials folder is slow, and that of %s is not", name)
		}
	}
	return nil
}

// NoteSight takes a peer's answer, and this coordinator's own sight from just before it asked.
func (m *Monitor) NoteSight(name string, theirs, own Sight, askedAt time.Time) {
	m.noting.Lock()
	defer m.noting.Unlock()
	if last, ok := m.vouching.Load(name); ok && last.(*vouched).askedAt.After(askedAt) {
		return // Answers can cross.
	}
	m.vouching.Store(name, &vouched{askedAt, theirs})
	peer, shared := &Peer{Name: name, askedAt: askedAt, usable: make(map[string]bool, len(theirs.Usable))}, 0
	for _, verifier := range theirs.Usable {
		peer.usable[verifier] = false
	}
	for _, verifier := range own.Usable {
		if _, both := peer.usable[verifier]; both {
			peer.usable[verifier] = true
			shared++
		}
	}
	if theirs.Ready && !theirs.SlowDisk && 2*shared >= len(own.Usable) {
		m.quicker.Store(name, askedAt)
	} else {
		m.quicker.Delete(name)
	}
	if !theirs.Ready || shared == len(peer.usable) {
		m.better.Delete(name)
		return
	}
	if shared == len(own.Usable) && 2*shared < len(peer.usable) {
		peer.outdone = fmt.Errorf("this coordinator can use only %d of the %d verifiers that %s can: check its name server, firewall and routes",
			shared, len(peer.usable), name)
	}
	m.better.Store(name, peer)
}

// MountSight adds the route at which other coordinators ask what this one can use.
func MountSight(rt *web.Router, sight func() Sight) {
	rt.JSON("POST "+sightPath, web.Public, func(r *web.Request) (any, error) {
		if err := r.NeedCoordinator(); err != nil {
			return nil, err
		}
		return sight(), nil
	})
}

// Compare asks the other coordinators what they can use, whenever this one lacks a verifier or one of its transports or has a slow disk, until ctx ends.
func (m *Monitor) Compare(ctx context.Context, sight func() Sight) {
	var last Sight
	var askedAt time.Time
	for ticks, changed := time.Tick(tick), false; ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		own, again := sight(), changed // A peer may be a moment behind in noticing the same loss, so a change is asked about twice.
		changed = !slices.Equal(own.Usable, last.Usable) || own.SlowDisk != last.SlowDisk
		switch now, before := time.Now(), last; {
		case len(own.Usable) == own.Listed && !m.missesATransport() && !own.SlowDisk:
			m.better.Clear()
			m.noteCompared(&comparison{now, own, own})
		case changed || again || now.Sub(askedAt) >= compareEvery:
			askedAt = now
			go func() {
				m.askPeers(ctx, own, now)
				m.noteCompared(&comparison{now, own, before})
			}()
		}
		last = own
	}
}

// askPeers returns once all have answered or failed, or after answerLimit. A later answer still counts.
func (m *Monitor) askPeers(ctx context.Context, own Sight, now time.Time) {
	peers := slices.DeleteFunc(enrol.WithRole(m.cfg.Catalog.Snapshot(), identity.Coordinator), func(node *enrol.Node) bool {
		return node.Spec.Name == m.cfg.Identity.Name
	})
	ended := make(chan struct{}, len(peers))
	for _, node := range peers {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, testTimeout)
			defer cancel()
			var theirs Sight
			if m.peers.Post(ctx, node.Spec.Address, sightPath, struct{}{}, &theirs) == nil {
				m.NoteSight(node.Spec.Name, theirs, own, now)
			}
			ended <- struct{}{}
		}()
	}
	late := time.After(answerLimit)
	for range peers {
		select {
		case <-ended:
		case <-late:
			return
		}
	}
}

// A comparison is a question to all peers that has ended. It has this coordinator's sight then, and a tick before.
type comparison struct {
	askedAt     time.Time
	own, before Sight
}

func (m *Monitor) noteCompared(c *comparison) {
	m.noting.Lock()
	defer m.noting.Unlock()
	if last := m.compared.Load(); last == nil || last.askedAt.Before(c.askedAt) {
		m.compared.Store(c)
	}
}

// Compared reports whether Better allows for this coordinator's loss of a verifier. That takes at most CompareLimit.
func (m *Monitor) Compared(lost string) bool {
	c := m.compared.Load()
	return c != nil && !slices.Contains(c.own.Usable, lost) && !slices.Contains(c.before.Usable, lost)
}

// Answered reports whether any peer has answered the latest comparison.
func (m *Monitor) Answered() bool {
	c := m.compared.Load()
	for _, value := range m.vouching.Range {
		if c == nil || !value.(*vouched).askedAt.Before(c.askedAt) {
			return true
		}
	}
	return false
}
