package store

import (
	"cmp"
	"context"
	"errors"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/steady"
)

// A clone that starts from images of a stopped ledger's disks reads the same bytes as that ledger would in a restart. Both must
// go on with the backup, or a power cut would end it. But the archive has the only copy of old verdicts, so neither may take a
// later erasure or expiry out of it until an operator has said which it is. The holder carries that doubt, and a new claim ends it.

// ErrRestarted means that a removal was made after all replicas had started afresh, and that nobody has claimed the archive since.
var ErrRestarted = errors.New("all replicas have restarted or had their clocks put back, and a clone from images of their disks would look the same. " +
	"So later erasures and expiries wait at the archive's packs: " + TakeOver)

// revisionAtRestart returns the catalog's revision at the first start afresh since an epoch, or 0 if there has been none.
func (f *Fence) revisionAtRestart(since uint64) (rev uint64, err error) {
	var last uint64
	err = f.ledger.eachOfKind(steady.Kind, func(e entry.Entry) error {
		step, err := steady.Decode(e.Value)
		last = step.Epoch
		// Only a running replica can measure a leap forward. One far back may be of machines' images, with their memory.
		ranThrough := step.AfterMs > step.BeforeMs || step.RanThrough && step.BeforeMs-step.AfterMs <= steady.MaxSlip.Milliseconds()
		if step.Epoch == since {
			rev = 0
		} else if rev == 0 && !ranThrough {
			rev = e.Rev
		}
		return err
	})
	if last != f.ledger.Applied().Epoch { // Cluster version 1 records no steps, so any removal may be a later one.
		rev = 1
	}
	return rev, err
}

// archiveIfNew archives a pack in spite of ErrRestarted, unless the archive has all of it. That takes nothing from an original, which
// keeps its file until then, and the backup cannot go on without the pack.
func (j job) archiveIfNew(ctx context.Context, info *pack.Info) error {
	there, err := j.packs.Archived(ctx, info)
	if there {
		var unfinished bool
		unfinished, err = j.packs.Unfinished(ctx, info)
		there = !unfinished
	}
	if there || err != nil {
		return cmp.Or(err, ErrRestarted)
	}
	j.onlyAdds = true
	j.packs.Archive = j.fencedArchive()
	return j.archive(ctx, info)
}
