package upkeep

import (
	"cmp"
	"context"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/store"
)

// uploadRate, in bytes a second, is slower than any replica should be.
const uploadRate = 5 << 20

// An uploader moves packs from the disk to the archive. Every replica has one, and all but one wait for that one's upload.
type uploader struct {
	*host
	purger   *store.Purger
	peers    Peers
	scrubber *Scrubber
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

// uploads reports whether this replica is the first to send packs. That is the leader's last heir, which has the least to pass on.
func (u *uploader) uploads() bool {
	status := u.ledger.Status()
	leader := u.cfg.Identity.Name
	if !status.Leader {
		leader = u.peers.Leader(status.Cluster, status.Term)
	}
	return cmp.Or(u.peers.LastHeir(leader), leader) == u.cfg.Identity.Name
}

// letUploaderGo waits a while for the next pack to be in the archive, or each replica would send it at once.
func (u *uploader) letUploaderGo() {
	info, _ := u.store.Snapshots.Unarchived() // Archive meets any error again
	if info == nil {
		return
	}
	patience := 2*chorePause + time.Duration(info.Bytes)*time.Second/uploadRate
	ctx, cancel := context.WithTimeout(u.ctx, patience)
	defer cancel()
	for ctx.Err() == nil && !u.uploads() {
		if err := u.store.Packs().Uploaded(ctx, info); !pack.Lost(err) {
			return
		}
		_ = sleep.For(ctx, patience/20)
	}
}
