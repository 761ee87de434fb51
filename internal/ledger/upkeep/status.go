package upkeep

import (
	"fmt"
	"strings"
	"time"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/placement"
)

// lateAfter is how long a pack may wait for the archive before that is a problem.
const lateAfter = time.Hour

// Report fills in what a replica's status says of the archive, the backup and purges. m.Leads must be set.
func (s *Service) Report(m *entry.Member) {
	m.ArchiveProblem = s.archiveProblem()
	m.BackupUnfinished = m.Leads && s.Backup.unfinished()
	m.BackupTurn = s.Backup.turn()
	m.Purged, m.PartlyPurged, m.Purging = s.Purges.Progress(m.Leads)
	m.UnlistedFrom, m.PartlyListed = s.lastLister.unlistedFrom()
	if epoch := s.store.Applied().Epoch; m.Leads && epoch == s.clock.Read().Epoch {
		m.Epoch, m.Mark = epoch, s.store.Mark()
	}
}

// PendingRemovals counts those that the replica has yet to purge or, if there are more of them, those whose last listing is overdue.
func (s *Service) PendingRemovals(leads bool) int {
	_, _, unpurged := s.Purges.Progress(leads)
	return max(unpurged, s.lastLister.overdue())
}

// Unable returns which of a leader's jobs in this package the replica could not do. It never waits.
func (s *Service) Unable(leads bool) placement.Duties {
	return s.Tombstones.unable() | s.selfCheck.unable(leads)
}

// archiveProblem says why the archive does not work, if there is one, or else why purges do not.
func (s *Service) archiveProblem() string {
	if s.cfg.Archive == nil {
		if s.store.Snapshot().Archived > 0 {
			return "some packs are in an archive, and this replica has no --archive"
		} else if err := s.lacksArchive(); err != nil {
			return err.Error()
		} else if s.Purges.stalled.Load() {
			return s.chores.failure(purgeChore)
		}
		return ""
	}
	problems := s.chores.ofArchive()
	if problem := s.selfCheck.problem(); problem != "" && len(problems) == 0 {
		problems = append(problems, problem)
	}
	if s.TombstoneCopy.unread() {
		problems = append(problems, "it serves nobody until it has read the archive's erasures and revocations, or is started without --archive")
	}
	if s.Comparison.holdsUpServing() {
		problems = append(problems, uncompared)
	}
	if unsettled := s.TombstoneCopy.unsettled.Load(); unsettled != nil && !strings.Contains(strings.Join(problems, ""), *unsettled) {
		problems = append(problems, *unsettled)
	}
	for name := range s.Scrubber.lost.Range {
		problems = append(problems, fmt.Sprint(name, " is missing or altered"))
		break
	}
	if wait := s.store.Snapshots.ArchiveWait(); wait > lateAfter && len(problems) == 0 {
		problems = append(problems, fmt.Sprintf("a pack has waited %v for the archive, which takes packs more slowly than they are made", wait.Round(time.Minute)))
	}
	if age, late := s.Backup.late(); late {
		problems = append(problems, fmt.Sprintf("the backup in the archive is %v behind", age.Round(time.Second)))
	}
	return strings.Join(problems, "; ")
}

// Unindexed counts, in the leader, the archived packs that the search index lacks.
func (s *Service) Unindexed() int {
	if !s.ledger.Status().Leader {
		return 0
	}
	return s.store.Search.Unindexed(s.store.Snapshot())
}
