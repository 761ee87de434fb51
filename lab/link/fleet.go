package link

import (
	"fmt"
	"hash/fnv"
	"net/netip"
	"sync"
	"sync/atomic"

	"regioncheck/api"
	"regioncheck/internal/geo"
)

// Verifier is a running verifier as the link sees it.
type Verifier struct {
	ID    string
	Metro string
	// Position is where the verifier really is, whatever its listing says.
	Position geo.Point
	// ErrorKm is the position error that it states.
	ErrorKm float64
	// UDP is where it listens. Its own survey probes come from the same IP address.
	UDP netip.AddrPort
	// Elsewhere is set in a Pool's lines for a verifier that PoolConfig.Only leaves out.
	Elsewhere bool
}

// Fleet is the running verifiers, and which of them are cut off. It is safe for concurrent use.
type Fleet struct {
	members []*member
	byID    map[string]*member

	mu       sync.Mutex // puts changes to cuts in one order
	watchers map[*func(index int, cut bool)]bool
}

type member struct {
	Verifier
	index     int
	metroHash uint64
	cut       atomic.Bool
	exchanges atomic.Uint64
}

// NewFleet returns a fleet in which no verifier is cut off.
func NewFleet(verifiers []Verifier) *Fleet {
	f := &Fleet{byID: map[string]*member{}, watchers: map[*func(int, bool)]bool{}}
	for i, v := range verifiers {
		m := &member{Verifier: v, index: i, metroHash: hashName(v.Metro)}
		f.members, f.byID[v.ID] = append(f.members, m), m
	}
	return f
}

// Len is the number of verifiers.
func (f *Fleet) Len() int { return len(f.members) }

// At returns a verifier by its index in the list given to NewFleet.
func (f *Fleet) At(i int) *Verifier { return &f.members[i].Verifier }

// Find returns the verifier with that id, or nil.
func (f *Fleet) Find(id string) *Verifier {
	if m := f.byID[id]; m != nil {
		return &m.Verifier
	}
	return nil
}

// SetCut makes every link drop, or carry again, all that goes to or from a verifier. An unknown id is ignored.
func (f *Fleet) SetCut(id string, cut bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if m := f.byID[id]; m != nil {
		m.cut.Store(cut)
		for watch := range f.watchers {
			(*watch)(m.index, cut)
		}
	}
}

// watchCuts tells watch of the cuts that there are, and then of every change until it is stopped.
func (f *Fleet) watchCuts(watch func(index int, cut bool)) (stop func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, m := range f.members {
		if m.cut.Load() {
			watch(m.index, true)
		}
	}
	f.watchers[&watch] = true
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		delete(f.watchers, &watch)
	}
}

// CountExchanges counts one for each of a challenge's verifiers.
func (f *Fleet) CountExchanges(challenge *api.Challenge) {
	for _, target := range challenge.Verifiers {
		if m := f.byID[target.ID]; m != nil {
			m.exchanges.Add(1)
		}
	}
}

// Exchanges counts the challenges that named a verifier and were given to CountExchanges. An unknown id has none.
func (f *Fleet) Exchanges(id string) uint64 {
	if m := f.byID[id]; m != nil {
		return m.exchanges.Load()
	}
	return 0
}

func (f *Fleet) member(id string) (*member, error) {
	if m := f.byID[id]; m != nil {
		return m, nil
	}
	return nil, fmt.Errorf("link: the position of verifier %q is not known", id)
}

func hashName(name string) uint64 {
	h := fnv.New64a()
	_, _ = h.Write([]byte(name))
	return h.Sum64()
}
