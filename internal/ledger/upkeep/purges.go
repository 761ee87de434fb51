package upkeep

import (
	"sync/atomic"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/store"
)

// Purges runs the purger's passes, and says how far they have got. They never wait for the uploader.
type Purges struct {
	*host
	purger   *store.Purger
	scrubber *Scrubber
	backup   *Backup
	// stalled says that no purge has succeeded for stalledAfter. Only run sets it.
	stalled atomic.Bool
}

func (p *Purges) run() {
	c := p.chores.begin(purgeChore)
	for pause := chorePause; sleep.For(p.ctx, pause) == nil; {
		pause = c.done(p.purge())
		p.stalled.Store(c.stalled())
	}
}

func (p *Purges) purge() error {
	err := p.purger.Purge(p.ctx)
	if info := p.scrubber.scrubbed.Swap(nil); info != nil && err == nil {
		err = p.purger.Recheck(p.ctx, info)
	}
	if err == nil {
		err = p.purger.RecheckDoubts(p.ctx)
	}
	p.scrubber.NoteLoss(err)
	return err
}

// Progress returns the revision of the last removal whose data has gone, which later ones have too, and a count of the rest.
// The leader answers for the backup too.
func (p *Purges) Progress(leads bool) (purged uint64, partly entry.PartialPurge, pending int) {
	purged, partly = p.purger.Purged(), p.purger.Partly()
	if leads && p.ships() {
		var shipped uint64
		if writer := p.backup.writer.Load(); writer != nil {
			shipped = writer.Purged()
		}
		purged = min(purged, shipped)
		partly.Rev = min(partly.Rev, shipped)
	}
	if partly.Rev <= purged {
		partly = entry.PartialPurge{}
	}
	return purged, partly, p.purger.Unpurged(purged, partly)
}
