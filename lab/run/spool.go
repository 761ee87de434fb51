package run

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"regioncheck/internal/base/parallel"
	"regioncheck/internal/base/sleep"
	"regioncheck/lab/check/history"
	"regioncheck/lab/load"
	"regioncheck/lab/run/bulletin"
)

// A sheet has the checks that ended on one host in one second of the run.
type sheet struct {
	Checks []history.Check
	Last   bool
}

// A spool keeps a host's history on disk until the first host wants it. Memory holds only the current second.
//
// Players call add, one goroutine runs write, and another handOver. Each sheet is a file, which is named by its second,
// appears whole, and is removed once it has been posted.
type spool struct {
	dir string
	// written has a fact for each file, which says whether it is the last, or why it is missing.
	written *bulletin.Local
	// mark, if set, completes a sheet's checks as it is handed over.
	mark func([]history.Check)

	mu    sync.Mutex
	ended []history.Check
}

const factWritten fact[bool] = "written"

func (s *spool) path(second int) string { return filepath.Join(s.dir, fmt.Sprint("history.", second)) }

func (s *spool) add(c *history.Check) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ended = append(s.ended, *c)
}

// swap returns the checks that have ended, and collects the next in a list that is no longer needed.
func (s *spool) swap(spare []history.Check) []history.Check {
	s.mu.Lock()
	defer s.mu.Unlock()
	ended := s.ended
	s.ended = spare[:0]
	return ended
}

// write makes a sheet at the end of each second, and the last when ctx ends. It returns how many checks they hold.
func (s *spool) write(ctx context.Context, start time.Time) (checks int, err error) {
	var next sheet
	for second := 0; !next.Last && err == nil; second++ {
		next.Last = sleep.Until(ctx, start.Add(time.Duration(second+1)*time.Second)) != nil
		next.Checks = s.swap(next.Checks)
		checks += len(next.Checks)
		var packed []byte
		if packed, err = bulletin.Pack(next, nil); err == nil {
			err = os.WriteFile(s.path(second), packed, 0o600)
		}
		clear(next.Checks)
		err = factWritten.Of(second).Post(ctx, s.written, next.Last, err)
	}
	return checks, err
}

// handOver posts each of a host's sheets once it is wanted.
func (s *spool) handOver(ctx context.Context, board bulletin.Board, host string) error {
	for second, last := 0, false; !last; second++ {
		_, err := factWanted.Of(second).Await(ctx, board)
		if err != nil {
			return err
		}
		var packed []byte
		if last, err = factWritten.Of(second).Await(ctx, s.written); err == nil {
			packed, err = s.read(second)
		}
		name := factSheet.Of(host).Of(second)
		if err != nil {
			return name.Post(ctx, board, sheet{}, err)
		}
		if err := errors.Join(board.Post(ctx, string(name), packed), os.Remove(s.path(second))); err != nil {
			return err
		}
	}
	return nil
}

func (s *spool) read(second int) ([]byte, error) {
	packed, err := os.ReadFile(s.path(second))
	if err != nil || s.mark == nil {
		return packed, err
	}
	kept, err := bulletin.Unpack[sheet](packed)
	if err != nil {
		return nil, err
	}
	s.mark(kept.Checks)
	return bulletin.Pack(kept, nil)
}

// hostsMarkProvable says whether each load host does so for its own checks. It is most of the work of checking a run, and
// is left to the first host only if that goes on beside the load.
func (p *Plan) hostsMarkProvable() bool { return p.Scenario.Chores == nil && len(p.loadHosts()) > 1 }

// playLoad plays this host's share of the load, and spools its history.
func (h *host) playLoad(ctx context.Context, start time.Time, healed <-chan struct{}) error {
	steps, ctx := errgroup.WithContext(ctx)
	writing, ended := context.WithCancel(ctx)
	steps.Go(func() (err error) { h.account.Checks, err = h.spool.write(writing, start); return err })
	plan := load.Plan{Scenario: h.Scenario, Scale: h.Scale, Start: start, Healed: healed, Ended: h.spool.add}
	if len(h.loadHosts()) > 1 {
		shares := bulletin.New()
		plan.Share = h.ownShare(shares)
		steps.Go(func() error { h.fetchShares(writing, shares); return nil })
		steps.Go(func() error { h.tellPace(writing, start); return nil })
	}
	steps.Go(func() error {
		defer ended()
		_, err := h.generator.Run(ctx, plan)
		return err
	})
	return steps.Wait()
}

// openSpool offers this host's history to the first, until the host is closed.
func (h *host) openSpool() error {
	h.spool = &spool{dir: h.dir, written: bulletin.New()}
	if h.generator != nil && h.hostsMarkProvable() {
		h.spool.mark = func(checks []history.Check) { h.generator.MarkProvable(checks, h.blocked.list()...) }
	}
	ctx, cancel := context.WithCancel(context.Background())
	var handing sync.WaitGroup
	handing.Go(func() {
		if err := h.spool.handOver(ctx, h.board, h.Name); err != nil && ctx.Err() == nil {
			h.say("cannot hand over the history: %v", err)
		}
	})
	h.closeSpool = func() { cancel(); handing.Wait() }
	return os.MkdirAll(h.dir, 0o700)
}

// collect yields the checks that ended in each second, on all hosts.
func (l *leader) collect(ctx context.Context) iter.Seq[[]history.Check] {
	return func(yield func([]history.Check) bool) {
		hosts := l.loadHosts()
		_ = factWanted.Of(0).Post(ctx, l.board, true, nil) // The leader's own board never fails.
		for second := 0; len(hosts) > 0 && ctx.Err() == nil; second++ {
			_ = factWanted.Of(second+1).Post(ctx, l.board, true, nil)
			sheets := make([]sheet, len(hosts))
			parallel.AtMost(len(hosts), hosts, func(i int, h *Host) { sheets[i] = l.takeSheet(ctx, h.Name, second) })
			var checks []history.Check
			var unfinished []Host
			for i, s := range sheets {
				checks = append(checks, s.Checks...)
				if !s.Last {
					unfinished = append(unfinished, hosts[i])
				}
			}
			hosts = unfinished
			if !yield(checks) {
				return
			}
		}
	}
}

// takeSheet takes a sheet off the board. A host that is lost has no more.
func (l *leader) takeSheet(ctx context.Context, host string, second int) sheet {
	name := factSheet.Of(host).Of(second)
	s, ok := hear(ctx, l, host, name)
	_ = l.board.Post(ctx, string(name), nil)
	s.Last = s.Last || !ok
	return s
}
