package ledger_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/pki/identity"
)

// A load saves verdicts, each raced by a rival, and remembers every answer.
type load struct {
	t       *testing.T
	cluster *ledgertest.Cluster
	stop    context.CancelFunc
	running sync.WaitGroup

	mu       sync.Mutex
	returned []ledger.Saved
}

func startLoad(t *testing.T, cluster *ledgertest.Cluster) *load {
	t.Helper()
	ctx, stop := context.WithCancel(t.Context())
	l := &load{t: t, cluster: cluster, stop: stop}
	t.Cleanup(l.running.Wait)
	for _, c := range []*ledger.Client{cluster.Client(), cluster.NewClient(identity.Coordinator)} {
		l.running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(3 * time.Millisecond) {
				p := proposal(cluster.Client(), "north", "ann")
				rival := p
				rival.Body = []byte("rival")
				// With no deadline a save is given up after five seconds, and some tests' outages last about that long.
				// The last one is not given up either, or it could be saved after the load has ended.
				saving, cancel := context.WithTimeout(t.Context(), ledgertest.Patience)
				l.note(t.Context(), c, p.Epoch, c.SaveAll(saving, []ledger.Proposal{p, rival}))
				cancel()
			}
		})
	}
	l.progress()
	return l
}

func (l *load) note(ctx context.Context, c *ledger.Client, epoch uint64, results []ledger.Result) {
	if errors.Is(results[0].Err, ledger.ErrExpired) {
		assert.Eventually(l.t, func() bool { return c.Now().Epoch != epoch }, ledgertest.Patience, time.Millisecond, "expired within its epoch")
		assert.ErrorIs(l.t, results[1].Err, ledger.ErrExpired)
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range results {
		if r.Saved.First = false; r.Err == nil {
			l.returned = append(l.returned, r.Saved)
		} else {
			assert.Error(l.t, ctx.Err(), "a save failed: %v", r.Err)
		}
	}
}

func (l *load) count() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.returned)
}

// progress waits until more has been saved.
func (l *load) progress() {
	l.t.Helper()
	goal := l.count() + 40
	l.cluster.Await(func() error {
		if l.count() < goal {
			return errors.New("nothing is being saved")
		}
		return nil
	})
}

// check ends the load, and finds every verdict that was returned in the audit log.
func (l *load) check() {
	l.t.Helper()
	l.cluster.AwaitReady()
	l.progress()
	l.stop()
	l.running.Wait()
	all := audit(l.t, l.cluster.Client())
	for _, s := range l.returned {
		i, found := slices.BinarySearchFunc(all, s.Seq, func(held ledger.Saved, seq uint64) int { return cmp.Compare(held.Seq, seq) })
		require.True(l.t, found, "a returned verdict is lost")
		require.Equal(l.t, s, all[i])
	}
}

func awaitLog(cluster *ledgertest.Cluster, n *ledgertest.Node, text string) {
	cluster.Await(func() error {
		if !strings.Contains(n.Log(), text) {
			return fmt.Errorf("%s has not logged %q", n.Name, text)
		}
		return nil
	})
}

func awaitProblem(cluster *ledgertest.Cluster, n *ledgertest.Node, text string) {
	cluster.Await(func() error {
		if err := n.Ready(); err == nil || !strings.Contains(err.Error(), text) {
			return fmt.Errorf("%s says %v, not %q", n.Name, fmt.Sprint(err), text)
		}
		return nil
	})
}

func awaitVote(t *testing.T, cluster *ledgertest.Cluster, n *ledgertest.Node) {
	t.Helper()
	cluster.Await(func() error {
		status, err := cluster.Client().Status(patient(t))
		if !slices.ContainsFunc(status.Members, func(m ledger.Member) bool { return m.Name == n.Name && m.Up && !m.Learner }) {
			return fmt.Errorf("%s has no vote yet: %+v", n.Name, status)
		}
		return err
	})
}
