package beat

import (
	"bytes"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"regioncheck/internal/base/codec"
)

const (
	// Topics is how many notes a coordinator leaves with a verifier. A new one replaces the last of its topic.
	Topics = 2
	// TopicMark is that of the ledger's marks.
	TopicMark = 0
	// storedCoordinators is how many of those it keeps on disk.
	storedCoordinators = 4
	// keptCoordinators is how many coordinators' notes a verifier keeps.
	keptCoordinators = 16
	// MaxRelayed is the most notes that a stream may bring between two beats.
	MaxRelayed = Topics * keptCoordinators
)

// Notes are what coordinators have left with a verifier for those that start later.
// They are signed, and mean nothing to the verifier. The zero value is ready for concurrent use.
type Notes struct {
	mu   sync.Mutex
	kept []left // in the order in which their marks last changed

	resting atomic.Bool
}

// Interval is how often new notes are now coming.
func (n *Notes) Interval() time.Duration {
	if n.resting.Load() {
		return RestInterval
	}
	return CallEvery
}

type left struct {
	addr  string
	notes [Topics][]byte
}

func (n *Notes) keep(addr string, notes [Topics][]byte) {
	n.mu.Lock()
	defer n.mu.Unlock()
	i := slices.IndexFunc(n.kept, func(l left) bool { return l.addr == addr })
	if i < 0 {
		n.kept = append(n.kept[max(0, len(n.kept)+1-keptCoordinators):], left{addr: addr})
		i = len(n.kept) - 1
	}
	was, next := n.kept[i], n.kept[i]
	for topic, note := range notes {
		if len(note) > 0 {
			next.notes[topic] = note
		}
	}
	// A coordinator that has lost the ledger goes on calling, and its old mark must not push a newer one off the disk.
	if n.kept[i] = next; !bytes.Equal(next.notes[TopicMark], was.notes[TopicMark]) {
		n.kept = append(slices.Delete(n.kept, i, i+1), next)
	}
}

func (n *Notes) relays() (relays []Message) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, l := range n.kept {
		relays = append(relays, RelaysOf(l.notes)...)
	}
	return relays
}

// marks returns every coordinator's.
func (n *Notes) marks() (relays []Message) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, l := range n.kept {
		relays = append(relays, RelaysOf([Topics][]byte{TopicMark: l.notes[TopicMark]})...)
	}
	return relays
}

// AppendMarks appends the notes of TopicMark that changed last, in a form to be stored.
func (n *Notes) AppendMarks(b []byte) []byte {
	n.mu.Lock()
	defer n.mu.Unlock()
	latest := slices.DeleteFunc(slices.Clone(n.kept), func(l left) bool { return len(l.notes[TopicMark]) == 0 })
	latest = latest[max(0, len(latest)-storedCoordinators):]
	slices.SortFunc(latest, func(a, b left) int { return strings.Compare(a.addr, b.addr) }) // so that the same notes give the same bytes
	return codec.AppendList(b, latest, func(b []byte, l left) []byte {
		return codec.AppendBytes(codec.AppendBytes(b, l.addr), l.notes[TopicMark])
	})
}

// ReadMarks takes up what AppendMarks wrote.
func (n *Notes) ReadMarks(r *codec.Reader) {
	for _, l := range codec.List(r, func() left { return left{string(r.Bytes()), [Topics][]byte{TopicMark: r.Bytes()}} }) {
		n.keep(l.addr, l.notes)
	}
}

// passing has the other coordinators' marks as they were at one stream's last call, by address.
type passing map[string]passed

type passed struct {
	note []byte
	sent bool
}

// stalled returns the others' marks that have not changed since the stream's last call, once each. While a coordinator's
// mark moves on, it reaches the ledger, and shows the leader that mark itself.
func (n *Notes) stalled(to string, p passing) (relays []Message) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, l := range n.kept {
		switch note, was := l.notes[TopicMark], p[l.addr]; {
		case l.addr == to || len(note) == 0:
		case !bytes.Equal(note, was.note):
			p[l.addr] = passed{note: note}
		case !was.sent:
			p[l.addr], relays = passed{note, true}, append(relays, Relay{note})
		}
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
