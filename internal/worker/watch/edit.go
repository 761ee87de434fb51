package watch

import (
	"cmp"
	"maps"
	"slices"
)

// applyEdit takes in the next edit, which must be of Today. The time before it is settled under the versions that it ends.
func (f *fold) applyEdit() {
	e := f.edits[0]
	if f.advance(e.AtMs); f.Edit.Number == 0 {
		f.settleAll(f.LatestMs) // This ends the enrolments that 0.2.0 ended.
	}
	f.edits, f.Edit = f.edits[1:], e.mark
	sharing := f.sharingWith(e.ended)
	begun := make(map[string]*server, len(e.begun))
	for _, next := range e.begun {
		begun[next.Name] = next
	}
	for _, old := range e.ended {
		f.end(old, begun[old.Name])
	}
	for _, next := range e.begun {
		f.begin(next)
	}
	f.keepSharing(sharing)
	f.makeRoom(mostMemories)
	f.pace()
}

// end settles a version that the current edit replaces with next, or removes if next is nil.
func (f *fold) end(old, next *server) {
	m, a := f.settle(old, f.LatestMs)
	m.IntervalMs = m.intervalMs(old)
	m.ConfirmedEveryMs = m.confirmedForMs(old) / patience
	m.dropLapsed(old, f.outages.in(old.Region))
	nowMs, record := f.editedAt()
	if !sameSlots(old, next) {
		a.Slots = a.Slots.plus(m.Slots.stop(old, nowMs, record.excusing(old, m, nowMs)))
	}
	if old.Data != "" && (next == nil || next.Data != old.Data) {
		a.Slots = a.Slots.plus(m.Slots.leave(old, nowMs, record.excusing(old, m, nowMs)))
	}
	delete(f.enrolments, old.Stamp)
	if f.latest[old.Name] = old; next == nil || next.Stamp != old.Stamp {
		f.ended[old.Stamp] = old
	}
	if next == nil {
		m.remove(f.Edit.AtMs)
	}
}

// begin starts a version with the memory of its name's previous one, if there is any.
func (f *fold) begin(next *server) {
	old := cmp.Or(f.latest[next.Name], next)
	f.enrolments[next.Stamp], f.latest[next.Name] = next, next
	m := f.Memories[old.Stamp]
	if m == nil || m.RemovedMs != 0 && !m.awaitsReturn(f.LatestMs) {
		f.Memories[next.Stamp] = &memory{SettledMs: f.LatestMs}
		return
	}
	returned := m.RemovedMs != 0
	if old.Stamp != next.Stamp {
		delete(f.Memories, old.Stamp)
		f.Memories[next.Stamp] = m
		m.reenrol(old, next, f.outages.in(old.Region), f.LatestMs)
	} else if old.Data != next.Data {
		m.endConfirmation(old, f.LatestMs)
	}
	m.Slots.resume(next.Data)
	nowMs, record := f.editedAt()
	if m.keepProofs(old, next, f.LatestMs); !sameSlots(old, next) {
		m.Slots.restart(old, next, nowMs)
	}
	if m.expect(next, returned, record.in(next.Region), nowMs); !sameSlots(old, next) || old.Data != next.Data {
		m.interrupt(next, record.in(next.Region), nowMs, nowMs)
	}
}

// sharingWith returns the servers that have a distant site's address, if ending some versions could change which do.
func (f *fold) sharingWith(ended []*server) (sharing []*server) {
	if !slices.ContainsFunc(ended, func(s *server) bool { m := f.Memories[s.Stamp]; return m != nil && m.Address.IsValid() }) {
		return nil
	}
	for stamp := range f.sharedNow() {
		sharing = append(sharing, f.enrolments[stamp])
	}
	return sharing
}

// keepSharing keeps the flag of each of them that the edit has taken it from, until its next check.
func (f *fold) keepSharing(sharing []*server) {
	if len(sharing) == 0 {
		return
	}
	still := f.sharedNow()
	for _, was := range sharing {
		is := cmp.Or(f.latest[was.Name], was)
		if m := f.Memories[is.Stamp]; m != nil && !still[is.Stamp] {
			if f.enrolments[is.Stamp] != nil {
				f.settle(is, f.LatestMs)
			}
			m.SharedMs = m.CheckedMs
		}
	}
}

func (f *fold) sharedNow() map[string]bool {
	return sharedAddresses(slices.Collect(maps.Values(f.enrolments)), f.Memories, f.outages, f.LatestMs)
}
