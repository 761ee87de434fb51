// Package upkeep is the work that a replica does on its stored data beside saves: packing, archiving, purging, scrubbing, the
// search index, the continuous backup and the tombstone log.
//
// Each job is a type with its own state. None runs in Raft's turn or sees the node: Ledger, Peers and Log are all that they
// ask of the replica. Two of them can keep a leader from serving, and replica/gate.go waits for those: Comparison and TombstoneLog.
package upkeep

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"regioncheck/internal/ledger/clock"
	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/pki/identity"
)

// Config is fixed for the life of a Service. The replica's Config explains the fields that the two share.
type Config struct {
	Identity *identity.Identity
	Log      *slog.Logger
	// Failures counts failed tries, by the name of the work.
	Failures *prometheus.CounterVec
	// DamagedRows counts the damaged files of rows that packing meets.
	DamagedRows prometheus.Counter
	// Archive may be nil.
	Archive pack.Archive
	// BackupKey is nil if the ledger keeps no backup in the archive.
	BackupKey func() ([]byte, error)
	// Tombstones keeps the file of the tombstone log.
	Tombstones  store.NoteKeeper
	Erases      func(*entry.Lasting) bool
	OnlyRevokes func(entry.Write) bool
	Revokes     func([]entry.Lasting, string) bool
	ScrubEvery  time.Duration
	PackAtPeak  bool
}

// A Service joins the jobs of one open data folder. It has no state but theirs, and its fields never change.
type Service struct {
	*host
	Packer        *Packer
	Scrubber      *Scrubber
	Purges        *Purges
	Backup        *Backup
	Comparison    *Comparison
	Tombstones    *TombstoneLog
	TombstoneCopy *TombstoneCopy

	fencer     *fencer
	uploader   *uploader
	indexer    *indexer
	lastLister *lastLister
	selfCheck  *selfCheck
}

// New returns the jobs for an open store. They end with ctx.
func New(ctx context.Context, cfg Config, s *store.Store, c *clock.Clock, ledger Ledger, peers Peers, log Log) *Service {
	h := &host{ctx: ctx, cfg: cfg, store: s, clock: c, ledger: ledger, chores: &chores{ctx: ctx, log: cfg.Log, failed: cfg.Failures}}
	changing := make(longLock, 1)
	purger := s.NewPurger(changing, h.standing)

	tombstones := &TombstoneLog{host: h, peers: peers, log: log, file: cfg.Tombstones, replaying: semaphore.NewWeighted(1)}
	tombstoneCopy := &TombstoneCopy{host: h, fence: purger.Fence, tombstones: tombstones, looked: make(chan struct{})}
	backup := &Backup{host: h, fence: purger.Fence, log: log, tombstonesUpTo: tombstoneCopy.archivedRev.Load}
	comparison := &Comparison{host: h, backup: backup, tombstoneCopy: tombstoneCopy}
	scrubber := &Scrubber{host: h, purger: purger, peers: peers, changing: changing, repairs: make(chan *pack.Info, 1)}
	purges := &Purges{host: h, purger: purger, scrubber: scrubber, backup: backup}
	tombstones.lookedInArchive = tombstoneCopy.looked
	tombstones.archiveUnread = tombstoneCopy.unread
	tombstoneCopy.compared = comparison.compared

	return &Service{
		host: h, Scrubber: scrubber, Purges: purges, Backup: backup, Comparison: comparison, Tombstones: tombstones, TombstoneCopy: tombstoneCopy,
		Packer: &Packer{
			host: h, peers: peers, log: log, scrubber: scrubber, comparison: comparison, backup: backup, changing: changing,
			offers: make(chan *consensus.Offer, 1),
		},
		selfCheck:  &selfCheck{host: h, fence: purger.Fence, peers: peers, backup: backup, comparison: comparison},
		fencer:     &fencer{host: h, fence: purger.Fence, backup: backup},
		uploader:   &uploader{host: h, purger: purger, peers: peers, scrubber: scrubber},
		indexer:    &indexer{host: h, purger: purger, scrubber: scrubber},
		lastLister: &lastLister{host: h, purger: purger, peers: peers, purges: purges, backup: backup},
	}
}

// Start runs each job in a goroutine of its own, so that a slow archive holds up no other work.
func (s *Service) Start(running *sync.WaitGroup) {
	running.Go(s.Packer.run)
	running.Go(s.Scrubber.run)
	running.Go(s.Purges.run)
	running.Go(s.Backup.recordAgeLoop)
	running.Go(s.Tombstones.recordLoop)
	running.Go(s.Tombstones.replayLoop)
	running.Go(s.TombstoneCopy.run)
	running.Go(s.selfCheck.run)
	if s.cfg.Archive == nil {
		return
	}
	running.Go(s.fencer.run)
	running.Go(s.uploader.run)
	running.Go(s.uploader.runRechecks)
	running.Go(s.indexer.run)
	running.Go(s.lastLister.run)
	running.Go(s.Backup.run)
	running.Go(s.Comparison.run)
}

// DropArchive makes the ledger forget its archive. A leader that has one would only record it again.
func (s *Service) DropArchive() error {
	switch err := s.ledger.Linearize(); {
	case err != nil:
		return err
	case s.cfg.Archive != nil:
		return fmt.Errorf("%w: start every replica without --archive first", entry.ErrInvalid)
	case s.store.Snapshot().Archived > 0:
		return fmt.Errorf("%w: the archive has the only copy of older verdicts", entry.ErrInvalid)
	}
	return s.changeArchiveRecord(func(r *store.ArchiveRecord) { *r = store.ArchiveRecord{} })
}
