package identity

import (
	"crypto/rand"
	"crypto/tls"
)

// keptSessions is more than the coordinators and replicas that one node dials.
const keptSessions = 128

// sessions lets a connection that has dropped be made again with no signatures. Its keys and tickets are only in memory, and go
// with the node's certificate and authorities. A resumed connection is still checked for its peer's role and revocation.
type sessions struct {
	ticketKey [32]byte
	tickets   tls.ClientSessionCache
}

func newSessions() *sessions {
	s := &sessions{tickets: tls.NewLRUClientSessionCache(keptSessions)}
	_, _ = rand.Read(s.ticketKey[:]) // never fails
	return s
}

// ticketsAt keeps one address's tickets apart, since all nodes of a role have one server name.
type ticketsAt struct {
	all  tls.ClientSessionCache
	addr string
}

func (t ticketsAt) Get(name string) (*tls.ClientSessionState, bool) {
	return t.all.Get(name + " " + t.addr)
}

func (t ticketsAt) Put(name string, state *tls.ClientSessionState) { t.all.Put(name+" "+t.addr, state) }
