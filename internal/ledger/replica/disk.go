package replica

import (
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/store"
)

const (
	// catchUpRate, in bytes a second, paces a replica that copies old entries,
	// and so the leader that reads them. It is over twice the rate of 64,000 verdicts.
	catchUpRate = 160 << 20
	// reserve is the free space below which a replica stops, while the index can still finish a write.
	reserve = 256 << 20
)

func (e *engine) writeLoop() error {
	pace := rate.NewLimiter(catchUpRate, catchUpRate/4)
	for writes := e.writes.takeAll(e.ctx); writes != nil; writes = e.writes.takeAll(e.ctx) {
		began := time.Now()
		if view := writes[len(writes)-1].View; !view.Same(e.view) {
			if err := e.saveView(view); err != nil {
				return fmt.Errorf("note the ledger's members: %w", err)
			}
			e.view = view
		}
		if err := e.store.Write(writes); err != nil {
			return fmt.Errorf("write the log: %w", err)
		}
		var written, copied int
		for _, w := range writes {
			for _, next := range w.Entries {
				if written++; next.GetIndex() <= w.Commit {
					copied += len(next.GetData())
				}
			}
		}
		if written > 0 {
			e.metrics.syncs.Observe(time.Since(began).Seconds())
		}
		if err := pace.WaitN(e.ctx, min(copied, pace.Burst())); err != nil {
			return err
		}
		e.post(func() {
			for _, w := range writes {
				e.node.Done(w.Receipt)
			}
		})
		e.awaitApplier(writes[len(writes)-1])
	}
	return nil
}

// awaitApplier holds back acknowledgements, and so the leader, while too much
// that is committed waits in memory to be applied.
func (e *engine) awaitApplier(last consensus.Write) {
	for e.store.Backlogged() && e.store.Applied().Index < last.Commit && e.ctx.Err() == nil {
		select {
		case <-e.applied:
		case <-e.ctx.Done():
		}
	}
}

func (e *engine) applyLoop() error {
	for applies := e.applies.takeAll(e.ctx); applies != nil; applies = e.applies.takeAll(e.ctx) {
		for _, a := range applies {
			outcomes := make([]store.Outcome, len(a.Entries))
			for i, next := range a.Entries {
				var err error
				if outcomes[i], err = e.store.Apply(next); err != nil {
					return err
				}
			}
			e.followLog()
			signal(e.applied)
			e.post(func() {
				for i, next := range a.Entries {
					e.proposals.applied(entry.Position{Term: next.GetTerm(), Index: next.GetIndex()}, outcomes[i])
					e.reads.applied = next.GetIndex()
				}
				e.node.Done(a.Receipt)
			})
		}
	}
	return nil
}

func (r *Replica) checkSpace() error {
	// A file system that cannot tell still fails its writes.
	if usage, err := r.cfg.FS.GetDiskUsage(r.cfg.Dir); err == nil && usage.AvailBytes < reserve {
		return fmt.Errorf("the disk is full: less than %d MiB is free", reserve>>20)
	}
	return nil
}

func (e *engine) watchSpace() error {
	ticker := time.NewTicker(reopenPause)
	defer ticker.Stop()
	for {
		select {
		case <-e.ctx.Done():
			return nil
		case <-ticker.C:
			if err := e.checkSpace(); err != nil {
				return err
			}
		}
	}
}
