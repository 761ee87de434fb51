package replica

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/pki/identity"
)

// peers keeps a link to each other replica. Messages go out on it, and that
// replica's announcements come back.
type peers struct {
	identity *identity.Identity
	hear     func(name string, b *rpc.Announcement)
	// sent counts bytes.
	sent atomic.Uint64
	// heardAt has the time of each replica's last announcement, by name.
	heardAt sync.Map

	mu    sync.Mutex
	links map[string]*rpc.Link
	// relays carry coordinators' requests to the leader, apart from Raft's: small ones, and bulk.
	relays [2]*rpc.Link
}

// relay returns a link to the named peer, or nil. It is made on first use.
func (p *peers) relay(name string, bulk bool) *rpc.Link {
	p.mu.Lock()
	defer p.mu.Unlock()
	relay := &p.relays[0]
	if bulk {
		relay = &p.relays[1]
	}
	switch to := p.links[name]; {
	case to == nil:
		return nil
	case *relay == nil || (*relay).Addr() != to.Addr():
		if *relay != nil {
			(*relay).Stop()
		}
		*relay = rpc.NewLink(p.identity, to.Addr(), func(string, *rpc.Announcement) {})
	}
	return *relay
}

func (p *peers) follow(membership entry.Membership) {
	p.mu.Lock()
	defer p.mu.Unlock()
	links := map[string]*rpc.Link{}
	for _, replica := range membership.Replicas {
		if old := p.links[replica.Name]; old != nil && old.Addr() == replica.Addr {
			links[replica.Name] = old
		} else if replica.Name != p.identity.Name {
			links[replica.Name] = rpc.NewLink(p.identity, replica.Addr, func(name string, b *rpc.Announcement) {
				if b != nil {
					p.heardAt.Store(name, time.Now())
				}
				p.hear(name, b)
			})
		}
	}
	for name, old := range p.links {
		if links[name] != old {
			old.Stop()
		}
	}
	p.links = links
}

// all returns the links by name. The map is never changed after it is handed out.
func (p *peers) all() map[string]*rpc.Link {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.links
}

// mismatch returns an error if one of the named replicas is running, but speaks another protocol.
func (p *peers) mismatch(names []string) error {
	links := p.all()
	for _, name := range names {
		if link := links[name]; link != nil {
			if err := link.Err(); errors.As(err, new(rpc.OtherVersionError)) {
				return err
			}
		}
	}
	return nil
}

// unheardAfter is far more than a busy replica's announcements are late by.
const unheardAfter = 3 * time.Second

// unheard names the replicas that this one could not hold an election with.
func (p *peers) unheard() (names []string) {
	for name := range p.all() {
		if at, ever := p.heardAt.Load(name); !ever || time.Since(at.(time.Time)) > unheardAfter {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// queue is how long pings wait on this replica's own link. One slow peer says nothing of that, so it is the least of them.
func (p *peers) queue() time.Duration {
	var pings []time.Duration
	for _, link := range p.all() {
		if queue, heard := link.Queue(); heard {
			pings = append(pings, queue)
		}
	}
	if len(pings) == 0 {
		return 0
	}
	return slices.Min(pings)
}

// overflowing reports whether a majority needs a link that has just overflowed.
func (p *peers) overflowing(view entry.View) bool {
	free, full := 1, 0
	for _, name := range view.Voters() {
		switch link := p.all()[name]; {
		case link == nil || link.Err() != nil:
		case link.Overflowed(rpc.Silence):
			full++
		case link.Grace() == 0:
			free++
		}
	}
	return full > 0 && free < view.Quorum()
}

// congestedAt is how much longer than usual a ping takes on a link that has no room to spare.
const congestedAt = 25 * time.Millisecond

func (p *peers) congested(name string) bool {
	link := p.all()[name]
	if link == nil {
		return false
	}
	queue, _ := link.Queue() // 0 if it is silent, and then it will soon feed nobody
	return queue > congestedAt
}

func (p *peers) queued(name string) int {
	if link := p.all()[name]; link != nil {
		return link.Backlog()
	}
	return 0
}

func (p *peers) send(messages []consensus.Message) error {
	for i := range messages {
		if err := p.sendOne(&messages[i]); err != nil {
			return err
		}
	}
	return nil
}

func (p *peers) sendOne(m *consensus.Message) error {
	link := p.all()[m.To]
	if link == nil {
		return nil
	}
	payload, err := m.Encode(p.identity.Version.Active())
	if err != nil {
		return err
	}
	kind := rpc.KindPeer
	if m.Appends() {
		kind = rpc.KindAppend
	}
	p.sent.Add(uint64(len(payload)))
	link.Send(kind, payload)
	return nil
}

func (p *peers) close() {
	for _, link := range p.all() {
		link.Close()
	}
	for _, link := range p.relays {
		if link != nil {
			link.Close()
		}
	}
}
