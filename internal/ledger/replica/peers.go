package replica

import (
	"sync"

	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/pki/identity"
)

// peers keeps a link to each other replica. Messages go out on it, and that
// replica's beacons come back.
type peers struct {
	identity *identity.Identity
	hear     func(name string, b *rpc.Beacon)

	mu    sync.Mutex
	links map[string]*rpc.Link
}

func (p *peers) follow(roll entry.Roll) {
	p.mu.Lock()
	defer p.mu.Unlock()
	links := map[string]*rpc.Link{}
	for _, seat := range roll.Seats {
		if old := p.links[seat.Name]; old != nil && old.Addr() == seat.Addr {
			links[seat.Name] = old
		} else if seat.Name != p.identity.Name {
			links[seat.Name] = rpc.NewLink(p.identity, seat.Addr, p.hear)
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

func (p *peers) send(m *consensus.Message) error {
	link := p.all()[m.To]
	if link == nil {
		return nil
	}
	payload, err := m.Append(nil)
	if err == nil {
		link.Send(rpc.KindPeer, payload)
	}
	return err
}

func (p *peers) close() {
	for _, link := range p.all() {
		link.Close()
	}
}
