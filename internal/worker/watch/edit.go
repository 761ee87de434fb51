package watch

import (
	"cmp"

	"regioncheck/internal/worker/watch/state"
)

// applyEdit takes in the next edit, which must be of Today. The time before it is settled under the versions that it ends.
func (f *fold) applyEdit() {
	e := f.edits[0]
	f.advance(e.AtMs)
	if f.Edit.Number == 0 {
		f.settleAll(f.LatestMs) // This ends the enrolments that 0.2.0 ended.
	}
	f.edits = f.edits[1:]
	f.Edit = e.mark
	sharing := f.sharingWith(e.ended)
	begun := make(map[string]*server, len(e.begun))
	for _, next := range e.begun {
		begun[next.Name] = next
	}
	for _, old := range e.ended {
		f.end(old, begun[old.Name])
		delete(begun, old.Name)
	}
	for _, next := range begun {
		f.begin(next)
	}
	f.keepSharing(sharing)
	f.makeRoom(mostMemories)
	f.pace()
}

// end settles a version that the current edit replaces with next, or removes if next is nil.
func (f *fold) end(old, next *server) {
	m, a := f.settle(old, f.LatestMs)
	delete(f.enrolments, old.Stamp)
	if next == nil || next.Stamp != old.Stamp {
		f.ended[old.Stamp] = old
	}
	if next == nil {
		f.latest[old.Name] = old
		a.Slots = a.Slots.Plus(m.Remove(f.Edit.AtMs, f.excuses(old)))
	} else {
		a.Slots = a.Slots.Plus(f.carry(m, old, next))
	}
}

// begin starts a name that is not enrolled, with its memory if one has been kept.
func (f *fold) begin(next *server) {
	old := cmp.Or(f.latest[next.Name], next)
	switch m := f.Memories[old.Stamp]; {
	case m != nil && awaitsReturn(m, f.LatestMs):
		f.carry(f.removed(old), old, next)
	case m != nil && old == next: // 0.1.1's progress knew of no edits.
		f.enrol(next, m)
	default:
		f.enrol(next, state.New(next.terms(), f.LatestMs))
	}
}

// carry gives the memory of one version to the next.
func (f *fold) carry(m *state.Server, old, next *server) state.SlotCounts {
	delete(f.Memories, old.Stamp)
	f.enrol(next, m)
	return m.Edit(next.terms(), f.excuses(old), f.excuses(next))
}

func (f *fold) enrol(s *server, m *state.Server) {
	f.enrolments[s.Stamp] = s
	f.latest[s.Name] = s
	f.Memories[s.Stamp] = m
}

// sharingWith returns the servers that have a distant site's address, if ending some versions could change which do.
func (f *fold) sharingWith(ended []*server) map[*state.Server]bool {
	for _, s := range ended {
		if f.memory(s).Site.Address.IsValid() {
			return state.Sharing(f.enrolled(), f.excuser, f.LatestMs)
		}
	}
	return nil
}

// keepSharing keeps the flag of each of them that the edit has taken it from, until its next check.
func (f *fold) keepSharing(sharing map[*state.Server]bool) {
	if len(sharing) == 0 {
		return
	}
	still := state.Sharing(f.enrolled(), f.excuser, f.LatestMs)
	for m := range sharing {
		if still[m] {
			continue
		}
		if s := f.enrolments[m.Terms.Enrolment]; s != nil {
			f.settle(s, f.LatestMs)
		}
		m.KeepShared()
	}
}
