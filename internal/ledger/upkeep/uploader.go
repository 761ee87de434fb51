package upkeep

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/store"
)

const (
	// uploadRate, in bytes a second, is slower than any replica should be.
	uploadRate = 5 << 20
	// turnPause is the most time that each replica gets to begin an upload, before the next does.
	turnPause = time.Second
)

// An uploader moves packs from the disk to the archive. Every replica has one, and all but one wait for that one's upload.
type uploader struct {
	*host
	purger   *store.Purger
	peers    Peers
	scrubber *Scrubber
	// sentIn is the term in which it sent the last pack, or 0 if another did. One that has come to lead must not go on.
	sentIn uint64
}

func (u *uploader) run() { u.chores.repeat(archiveChore, u.archiveAll) }

func (u *uploader) archiveAll() error {
	for {
		u.letUploaderGo()
		info, err := u.purger.Archive(u.ctx)
		if u.scrubber.NoteLoss(err); info == nil || err != nil {
			return err
		}
		u.scrubber.lost.Delete(info.Name())
	}
}

// runRechecks looks again at what the archive has had time to sync.
func (u *uploader) runRechecks() {
	u.chores.repeat(recheckChore, func() error {
		ofRewrites := u.purger.RecheckRewrites(u.ctx, u.ledger.Space().Room)
		u.scrubber.NoteLoss(ofRewrites)
		return errors.Join(u.releaseAll(), ofRewrites)
	})
}

// releaseAll deletes the files that the archive has had for long enough, or for which there is no room.
func (u *uploader) releaseAll() error {
	for {
		info, err := u.purger.Release(u.ctx, u.ledger.Space().Room)
		if info == nil || err != nil {
			return err
		}
		if !u.store.Packs().Has(info) {
			u.scrubber.lost.Delete(info.Name())
		}
	}
}

// turn is this replica's place among those that send packs. The leader's last heir is first, since it has the least to pass on.
// The leader is last.
func (u *uploader) turn() int {
	status := u.ledger.Status()
	leader := u.cfg.Identity.Name
	if !status.Leader {
		leader = u.peers.Leader(status.Cluster, status.Term)
	}
	heirs := u.peers.Heirs(leader)
	if len(heirs) == 0 && !status.Leader {
		return 1
	}
	return len(heirs) - 1 - slices.Index(heirs, u.cfg.Identity.Name)
}

// letUploaderGo waits a while for the next pack to be in the archive, or each replica would send it at once.
// The last heir is often the slowest machine, and may not have made that pack yet. So if nobody begins, the next in turn
// stands in. Whoever sent the last pack waits no more, until it finds that another has begun.
func (u *uploader) letUploaderGo() {
	info, _ := u.store.Snapshots.Unarchived() // Archive meets any error again
	if info == nil {
		return
	}
	patience, since := 2*chorePause+time.Duration(info.Bytes)*time.Second/uploadRate, time.Now()
	pause, term := min(patience, turnPause), u.ledger.Status().Term
	ctx, cancel := context.WithTimeout(u.ctx, patience+time.Duration(u.turn())*pause)
	defer cancel()
	for ctx.Err() == nil {
		_, _, err := u.cfg.Archive.Open(ctx, info.Name())
		switch begun := !errors.Is(err, fs.ErrNotExist); {
		case begun:
			if u.sentIn = 0; !pack.Lost(u.store.Packs().Uploaded(ctx, info)) {
				return
			}
		case u.sentIn == term || time.Since(since) >= time.Duration(u.turn())*pause:
			u.sentIn = term
			return
		}
		_ = sleep.For(ctx, min(patience/20, pause/4))
	}
}
