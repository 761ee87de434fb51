package ledger

import (
	"context"
	"time"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
)

// absenceLimit is the longest silence of the ledger that is no absence. A failover takes less.
const absenceLimit = time.Second

// witnessesFirst is how long others get to tell their marks, before the ledger is asked to show that it has kept running.
const witnessesFirst = 3 * time.Second

// While a client hears no leader, others may be given verdicts, and the ledger may then be rolled back. That client's own marks
// would not show it. Its absences are under the client's lock.
type absences struct {
	ledAt time.Time // when a leader, or a follower that relays, was last heard
	// mostLost says that most voters' connections have been down together since then, as in any rollback, however quick.
	mostLost bool
	// ended counts those that are over, and vouched is how many of them the client has since been told others' marks for.
	ended, vouched int
	news           chan struct{} // nil unless they are guarded
	// abandon ends the learning that is under way. That cannot vouch for an absence which ends later, and would only delay the next.
	abandon context.CancelFunc
	// trusted is the ledger's time as it was last heard outside an absence.
	trusted leaderTime
}

func (a *absences) hearLeader(now time.Time, heard leaderTime) {
	if a.news != nil && a.underWay(now) {
		a.ended++
		a.abandon()
		select {
		case a.news <- struct{}{}:
		default:
		}
	}
	if a.ledAt, a.mostLost = now, false; !a.held() && heard.epoch != 0 {
		a.trusted = heard
	}
}

func (a *absences) underWay(now time.Time) bool { return a.mostLost || now.Sub(a.ledAt) > absenceLimit }

// noteLoss follows the end of a connection.
func (c *Client) noteLoss() {
	var lost int
	for _, replica := range c.view.Replicas {
		if s := c.servers[replica.Addr]; !replica.Learner && (s == nil || s.announcement == nil) {
			lost++
		}
	}
	c.absences.mostLost = c.absences.mostLost || lost >= c.view.Quorum()
}

// GuardAbsences holds every request after an absence until learn has returned, which must Require the marks that others know of.
// If that takes long, it is enough that the ledger has kept running. It goes on until ctx ends. Learn must end with its own context.
func (c *Client) GuardAbsences(ctx context.Context, learn func(context.Context)) {
	a, news := &c.absences, make(chan struct{}, 1)
	c.mu.Lock()
	a.ledAt, a.news = time.Now(), news
	a.abandon = func() {}
	c.mu.Unlock()
	go func() {
		for {
			select {
			case <-news:
			case <-ctx.Done():
				return
			}
			learning, enough := context.WithCancel(ctx)
			c.mu.Lock()
			ended, trusted := a.ended, a.trusted
			a.abandon = enough
			c.mu.Unlock()
			go func() {
				if c.awaitUnbrokenTime(learning, trusted) {
					enough()
				}
			}()
			learn(learning)
			if enough(); ctx.Err() == nil {
				c.mu.Lock()
				a.vouched = ended
				c.mu.Unlock()
			}
		}
	}()
}

// awaitUnbrokenTime reports, before ctx ends, that the ledger has counted on from a reading. Most replicas cannot have started
// on old disks, which would have ended the epoch, nor woken from an old memory, which would have lost time or ended it too.
// Most must also have kept running, or the ledger may be one that an operator has replaced.
func (c *Client) awaitUnbrokenTime(ctx context.Context, from leaderTime) bool {
	for sleep.For(ctx, witnessesFirst) == nil {
		least := from.ledger + time.Since(from.heardAt) - absenceLimit
		reply, err := c.call(ctx, rpc.KindTime, nil)
		r := codec.NewReader(reply)
		if epoch, ms := r.Uvarint(), r.Uvarint(); err == nil && r.Close() == nil {
			if unbroken := epoch == from.epoch && int64(ms) >= least.Milliseconds(); !unbroken || c.mostKeptRunning() {
				return unbroken
			}
		}
	}
	return false
}

// trustRuns follows each word of the leader. It needs the lock.
func (c *Client) trustRuns() {
	for _, s := range c.servers {
		if s.announcement != nil && !c.absences.held() {
			s.trustedRun = s.announcement.Run
		}
	}
}

// mostKeptRunning reports whether a majority of the voters are in the runs and the history that they were in before the absence.
// Any force would have taken one of them into another history. The epoch does not show that: one replica that kept running
// hands it to another that has restarted, though that one was forced meanwhile and is on an old disk, or a third was restored.
func (c *Client) mostKeptRunning() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	var kept int
	for _, replica := range c.view.Replicas {
		s := c.servers[replica.Addr]
		if replica.Learner || s == nil || s.announcement == nil {
			continue
		}
		if s.announcement.Run == s.trustedRun && entry.HistoryOf(s.announcement.Term) == c.view.History {
			kept++
		}
	}
	return kept >= c.view.Quorum()
}

// Absent reports whether the client is in an absence, or has yet to learn others' marks after one, or to tell them of a new history.
func (c *Client) Absent() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.absences.held() || c.absences.underWay(time.Now()) || c.histories.untold(c.view.History)
}

func (a *absences) held() bool { return a.vouched != a.ended }
