package beat

import (
	"slices"
	"sync"
)

const (
	// Topics is how many notes a coordinator leaves with a verifier. A new one replaces the last of its topic.
	Topics = 2
	// keptCoordinators is how many coordinators' notes a verifier keeps.
	keptCoordinators = 16
	// MaxRelayed is the most notes that one stream may bring.
	MaxRelayed = Topics * keptCoordinators
)

// Notes are what coordinators have left with a verifier for those that start later.
// They are signed, and mean nothing to the verifier. The zero value is ready for concurrent use.
type Notes struct {
	mu   sync.Mutex
	kept []left // the latest last
}

type left struct {
	addr  string
	notes [Topics][]byte
}

func (n *Notes) keep(addr string, notes [Topics][]byte) {
	n.mu.Lock()
	defer n.mu.Unlock()
	next := left{addr: addr}
	if i := slices.IndexFunc(n.kept, func(l left) bool { return l.addr == addr }); i >= 0 {
		next = n.kept[i]
		n.kept = slices.Delete(n.kept, i, i+1)
	}
	for topic, note := range notes {
		if len(note) > 0 {
			next.notes[topic] = note
		}
	}
	n.kept = append(n.kept[max(0, len(n.kept)+1-keptCoordinators):], next)
}

func (n *Notes) relays() (relays []Message) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, l := range n.kept {
		relays = append(relays, RelaysOf(l.notes)...)
	}
	return relays
}

// RelaysOf returns a message for each note that is not empty.
func RelaysOf(notes [Topics][]byte) (relays []Message) {
	for _, note := range notes {
		if len(note) > 0 {
			relays = append(relays, Relay{note})
		}
	}
	return relays
}
