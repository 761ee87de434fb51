package replica

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/notefile"
)

// LacksFile is where a replica notes a mark that a leader has been shown and lacks, in its credentials folder.
// The note is a version (1) and the mark, or is empty.
const (
	LacksFile    = "ledger-lacks"
	lacksVersion = 1
)

var errLacks = errors.New("the ledger has been rolled back, and lacks entries that a coordinator was given: " +
	"bring back the newer disks, or take a backup and restore it")

var errOutlived = errors.New("the ledger that a restore or a force replaced has run again since, and a coordinator was given entries that this one lacks: " +
	"erase nothing, take a backup of each of the two, and restore the one that you keep")

// whyLacking explains a mark that a log of the given history lacks.
func whyLacking(m entry.Mark, history entry.History) error {
	if history.Replaces(m.History()) {
		return errOutlived
	}
	return errLacks
}

// lacks has the mark that every request must be checked against, until the log has it or a later history has begun.
// Replicas pass it on in their announcements, so that the next leader has it too.
type lacks struct {
	mark atomic.Pointer[entry.Mark]

	mu   sync.Mutex
	file *notefile.File
}

func (l *lacks) read(r *codec.Reader) { l.mark.Store(new(entry.ReadMark(r))) }

// noteLacking takes up a mark that a leader lacks, unless this replica has it.
func (g *rollbackGuard) noteLacking(m entry.Mark) {
	g.lacks.mu.Lock()
	defer g.lacks.mu.Unlock()
	if known := g.lacks.mark.Load(); known != nil && known.Compare(m) >= 0 {
		return
	}
	if honoured, _ := g.honours(m); !honoured { // After an error it is looked for again.
		g.log.Error(whyLacking(m, g.history()).Error(), "entry", m.Index)
		g.setLacking(&m, m.Append(nil))
	}
}

// confirmLacked commits the entry that a peer says it lacks, if this log has it, and reports whether that has been applied.
// A peer that ran on after a rollback has later terms, and would replace the entry. Once it is applied, the two are kept apart.
func (e *engine) confirmLacked(peer string) bool {
	for _, mark := range e.measured.lackedBy(peer) {
		if e.node.HearMark(mark); e.node.Applying(mark.Index) {
			return false
		}
	}
	return true
}

// lacking returns the mark, or none. It forgets one that the ledger has come to honour.
func (g *rollbackGuard) lacking() []entry.Mark {
	if g.lacks.mark.Load() == nil {
		return nil
	}
	g.lacks.mu.Lock()
	defer g.lacks.mu.Unlock()
	if m := g.lacks.mark.Load(); m != nil {
		if honoured, _ := g.honours(*m); !honoured { // After an error it is looked for again.
			return []entry.Mark{*m}
		}
		g.setLacking(nil, nil)
	}
	return nil
}

// unmatched returns the mark that a leader lacks, or the zero Mark. With no leader, it may be one that a coordinator has only told.
func (g *rollbackGuard) unmatched(leaderless bool) entry.Mark {
	if lacking := g.lacking(); len(lacking) > 0 {
		return lacking[0]
	}
	if told := g.told.Load(); leaderless && told != nil && !g.hasApplied([]entry.Mark{*told}) {
		return *told
	}
	return entry.Mark{}
}

func (g *rollbackGuard) setLacking(m *entry.Mark, note []byte) {
	g.lacks.mark.Store(m)
	if err := g.lacks.file.Write(note); err != nil {
		g.fail(fmt.Errorf("%w: %w", errCredentials, err))
	}
}
