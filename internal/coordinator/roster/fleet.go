package roster

import (
	"context"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/coordinator/witness"
	"regioncheck/internal/protocol/beat"
)

// Witness returns the evidence against rollbacks that the roster's streams carry.
func (r *Roster) Witness() *witness.Book { return r.book }

// fleet is the roster as a witness.Fleet.
type fleet struct{ *Roster }

func (f fleet) Census() (census witness.Census) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, m := range f.members {
		if m.planned { // Even one that is heard. Another coordinator may leave it out, and their quorums must overlap.
			continue
		}
		heard := m.view.Load().issuer != nil
		if m.expected {
			census.Expected = append(census.Expected, m.name)
		}
		if heard {
			census.Heard++
		} else if m.expected {
			census.Missing++
		}
	}
	return census
}

// HasHeard reports whether a verifier has sent this roster a beat.
func (r *Roster) HasHeard(verifier string) bool {
	m := r.known(verifier)
	return m != nil && m.view.Load().issuer != nil
}

func (f fleet) Carriers(verifier string) (carriers []*witness.Carrier) {
	m := f.Member(verifier)
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, s := range m.streams {
		carriers = append(carriers, &s.carrier)
	}
	return carriers
}

func (f fleet) Silent(ctx context.Context, names []string) []string {
	answer := make(chan []string, 1)
	f.RollCall(names, func(silent []string, _ error) { answer <- silent })
	select {
	case silent := <-answer:
		return silent
	case <-ctx.Done():
		return names
	}
}

func (f fleet) AskForReceipts(names []string, serial uint64) {
	for _, name := range names {
		m := f.Member(name)
		f.mu.Lock()
		for _, s := range m.streams {
			_, latest := f.book.Unsent(s.notes)
			f.callOn(s, s.round)
			if s.notes[beat.TopicMark] >= latest[beat.TopicMark] { // Otherwise its outbox was full.
				s.post(beat.Sync{Serial: serial})
			}
		}
		f.mu.Unlock()
	}
}

func (f fleet) Tell(writer string, stamp uint64, body []byte, firstHand bool) {
	in := codec.NewReader(body)
	findings := codec.List(&in, func() finding { return readFinding(&in) })
	if in.Close() == nil {
		f.tell(writer, told{stamp, findings}, firstHand)
	}
}
