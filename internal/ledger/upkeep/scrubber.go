package upkeep

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/store"
)

const scrubEvery = time.Minute

// A Scrubber finds packs that are missing or altered, by reading them all in turn and from others' failed reads, and fetches
// peers' copies. A pack counts as lost until it has been read whole, replaced or archived. Every field is safe for any goroutine.
type Scrubber struct {
	*host
	purger   *store.Purger
	peers    Peers
	changing longLock
	// lost has, by name, the *pack.Info of those that were missing or altered when last read.
	lost sync.Map
	// repairs passes one of those to the packer's goroutine, which calls restorePack.
	repairs chan *pack.Info
	// scrubbed is the latest whole pack, until Purges has looked at it for removed data.
	scrubbed atomic.Pointer[pack.Info]
}

// run reads one whole pack after another. It starts anywhere, so that replicas share the
// archive among them, and restarts do not keep it at the beginning.
func (s *Scrubber) run() {
	scrubber := s.chores.begin(scrubChore)
	for next := rand.IntN(1 << 30); sleep.For(s.ctx, cmp.Or(s.cfg.ScrubEvery, scrubEvery)) == nil; next++ {
		// An operator or a peer may have put a lost pack back.
		for _, lost := range s.lost.Range {
			if info, _ := lost.(*pack.Info); s.scrub(info) != nil {
				break
			}
		}
		if packs := s.store.Snapshot().Packs; len(packs) > 0 {
			scrubber.done(s.scrub(&packs[next%len(packs)]))
		}
	}
}

func (s *Scrubber) scrub(info *pack.Info) error {
	ctx, cancel := context.WithTimeout(s.ctx, store.WholePackTimeout)
	defer cancel()
	err := s.store.Packs().Check(ctx, info)
	if _, wasLost := s.lost.Load(info.Name()); wasLost && err == nil && s.cfg.Archive != nil {
		s.purger.PurgeAgain() // It has come from a copy, perhaps with others that no read had missed.
	}
	if err != nil && s.store.ReadsUntil(ctx).HasExpired(info) {
		err = nil // any replica may have deleted it
	}
	if err == nil {
		s.lost.Delete(info.Name())
		s.scrubbed.Store(info)
	}
	s.NoteLoss(err)
	return err
}

// NoteLoss has a pack repaired if the error shows it to be missing or altered, or its file cannot be read.
func (s *Scrubber) NoteLoss(err error) {
	failure, ok := errors.AsType[*pack.Error](err)
	if !ok || failure.Archived && !pack.Lost(err) || errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return
	}
	if !failure.Archived {
		s.purger.FileDamaged(failure.Info)
	}
	if _, known := s.lost.Swap(failure.Info.Name(), failure.Info); !known {
		s.cfg.Log.Error("a pack is lost; asking the other replicas for a copy", "error", err)
	}
	select {
	case s.repairs <- failure.Info:
	default: // Another is waiting.
	}
}

// restorePack puts a peer's copy on disk. If there is an archive, it goes there in its turn.
func (s *Scrubber) restorePack(info *pack.Info) {
	s.changing.Lock()
	defer s.changing.Unlock()
	for name := range s.peers.Links() {
		if _, lost := s.lost.Load(info.Name()); lost && !s.full() && s.purger.ForgetPurged() == nil &&
			s.peers.source(s.ctx, name).CopyPack(s.ctx, info, s.store.Packs()) == nil {
			s.lost.Delete(info.Name())
			s.purger.Replaced(info)
			s.cfg.Log.Warn("repaired a pack", "pack", info.Name(), "from", name)
		}
	}
}

// Lost counts the packs that are lost and not yet repaired.
func (s *Scrubber) Lost() (count int) {
	for range s.lost.Range {
		count++
	}
	return count
}
