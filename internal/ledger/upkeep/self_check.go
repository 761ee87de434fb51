package upkeep

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/placement"
	"regioncheck/internal/ledger/store"
)

// A check of the archive is begun at most once in checkEvery, and has checkTimeout.
const checkEvery, checkTimeout = 2 * time.Second, 4 * time.Second

// A selfCheck finds out whether this replica could use the archive if it led. Leader and followers make the same requests, none of
// which changes anything, so that their results can be compared. They make them only while something hints at a fault.
type selfCheck struct {
	*host
	fence      *store.Fence
	peers      Peers
	backup     *Backup
	comparison *Comparison

	// last is nil while there is no reason to check, and until the first check has ended.
	last atomic.Pointer[checkResult]
	// uncompared says that the epoch cannot serve until its leader has read the archive.
	uncompared atomic.Bool
}

// A checkResult has the errors of reading the archive, of this ledger's claim to it, and of writing. The first ends a check.
type checkResult struct{ read, claim, write error }

func (r *checkResult) failed() bool { return r != nil && errors.Join(r.read, r.claim, r.write) != nil }

func (c *selfCheck) run() {
	for pause := chorePause; sleep.For(c.ctx, pause) == nil; {
		c.uncompared.Store(!c.comparison.compared())
		if c.isWanted() {
			began := time.Now()
			c.last.Store(c.check())
			pause = max(checkEvery-time.Since(began), chorePause)
		} else {
			c.last.Store(nil)
			pause = behindPause
		}
	}
}

func (c *selfCheck) isWanted() bool {
	if c.cfg.Archive == nil {
		return c.lacksArchive() != nil
	}
	failing := c.chores.failure(claimChore)+c.chores.failure(shipChore)+c.chores.failure(listChore) != ""
	late := c.backup.Age() > behindAfter
	return failing || late || c.last.Load().failed() || c.uncompared.Load() || c.peers.LeadersWord().Unable&placement.UseArchive != 0
}

func (c *selfCheck) check() *checkResult {
	if c.cfg.Archive == nil {
		return &checkResult{claim: c.lacksArchive()}
	}
	ctx, cancel := context.WithTimeout(c.ctx, checkTimeout)
	defer cancel()
	if _, err := pack.ReadClaim(ctx, c.cfg.Archive); err != nil {
		return &checkResult{read: err}
	}
	if _, err := c.fence.CheckClaim(ctx); err != nil && !errors.Is(err, store.ErrBehind) {
		return &checkResult{claim: err}
	}
	return &checkResult{write: pack.CheckWritable(ctx, c.cfg.Archive)}
}

// unable never waits. A follower's silence must not draw the lead to it, so it counts as able to serve only once it has read the archive.
func (c *selfCheck) unable(leads bool) (duties placement.Duties) {
	last := c.last.Load()
	if last.failed() {
		duties |= placement.UseArchive
	}
	unread := last == nil && !leads || last != nil && last.read != nil
	if unread && c.uncompared.Load() {
		duties |= placement.Serve
	}
	return duties
}

// problem tells of a follower that cannot write, which none of its chores may show.
func (c *selfCheck) problem() string {
	if last := c.last.Load(); last != nil && last.write != nil {
		return fmt.Sprint("cannot write to the archive: ", last.write)
	}
	return ""
}
