package watch

import (
	"cmp"
	"net/netip"
	"slices"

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
	f.edited += max(len(e.begun), len(e.ended))
	f.sites = nil
	networks := f.networksOf(e.ended)
	sharing := f.sharingIn(networks)
	begun := make(map[string]*server, len(e.begun))
	for _, next := range e.begun {
		begun[next.Name] = next
	}
	for _, old := range e.ended {
		f.end(old, begun[old.Name])
		f.flush(old)
		delete(begun, old.Name)
	}
	for _, next := range begun {
		f.begin(next)
		f.flush(next)
	}
	f.keepSharing(sharing, networks)
	if slices.ContainsFunc(e.ended, setsPace) || slices.ContainsFunc(e.begun, setsPace) {
		f.pace()
	}
}

// end settles a version that the current edit replaces with next, or removes if next is nil.
func (f *fold) end(old, next *server) {
	m, _ := f.settle(old, f.LatestMs)
	delete(f.enrolments, old.Stamp)
	if next == nil || next.Stamp != old.Stamp {
		f.ended[old.Stamp] = old
	}
	if next == nil {
		f.latest[old.Name] = old
		m.Remove(f.Edit.AtMs, f.outagesOf(old))
	} else {
		f.carry(m, old, next)
	}
}

// begin starts a name that is not enrolled, with its memory if one has been kept.
func (f *fold) begin(next *server) {
	old := cmp.Or(f.latest[next.Name], next)
	switch m := f.Memories.Get(old.Stamp); {
	case m != nil && awaitsReturn(m, f.LatestMs):
		f.carry(f.removed(old), old, next)
	case m != nil && old == next: // 0.1.1's progress knew of no edits.
		f.enrol(next, m)
	default:
		f.enrol(next, state.New(next.terms(), f.LatestMs))
	}
}

// carry gives the memory of one version to the next.
func (f *fold) carry(m *state.Server, old, next *server) {
	f.Memories.Delete(old.Stamp)
	f.enrol(next, m)
	m.Edit(next.terms(), f.outagesOf(old), f.outagesOf(next))
}

func (f *fold) enrol(s *server, m *state.Server) {
	f.enrolments[s.Stamp] = s
	f.latest[s.Name] = s
	f.Memories.Set(s.Stamp, m)
}

// networksOf returns those in which some versions were last seen. Ending them changes who shares no other.
func (f *fold) networksOf(ended []*server) map[netip.Addr]bool {
	networks := map[netip.Addr]bool{}
	for _, s := range ended {
		if address := f.peek(s).Site.Address; address.IsValid() {
			networks[state.NetworkOf(address)] = true
		}
	}
	return networks
}

// keepSharing keeps the flag of each server that the edit has taken it from, until its next check.
func (f *fold) keepSharing(sharing map[string]bool, networks map[netip.Addr]bool) {
	if len(sharing) == 0 {
		return
	}
	still := f.sharingIn(networks)
	for name := range sharing {
		s := f.latest[name]
		if still[name] || s == nil {
			continue
		}
		if f.enrolments[s.Stamp] != nil {
			f.settle(s, f.LatestMs)
		}
		f.memory(s).KeepShared()
		f.flush(s)
	}
}
