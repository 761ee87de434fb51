package ledger

import (
	"context"
	"time"
)

// absenceLimit is the longest silence of the ledger that is no absence. A failover takes less.
const absenceLimit = time.Second

// While a client hears no leader, others may be given verdicts, and the ledger may then be rolled back. That client's own marks
// would not show it. Its absences are under the client's lock.
type absences struct {
	ledAt time.Time // when a leader, or a follower that relays, was last heard
	// mostLost says that most voters' connections have been down together since then, as in any rollback, however quick.
	mostLost bool
	// ended counts those that are over, and vouched is how many of them the client has since been told others' marks for.
	ended, vouched int
	news           chan struct{} // nil unless they are guarded
}

func (a *absences) hearLeader(now time.Time) {
	if a.news != nil && a.underWay(now) {
		a.ended++
		select {
		case a.news <- struct{}{}:
		default:
		}
	}
	a.ledAt, a.mostLost = now, false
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
// It goes on until ctx ends, which must end learn too.
func (c *Client) GuardAbsences(ctx context.Context, learn func(context.Context)) {
	a, news := &c.absences, make(chan struct{}, 1)
	c.mu.Lock()
	a.ledAt, a.news = time.Now(), news
	c.mu.Unlock()
	go func() {
		for {
			select {
			case <-news:
			case <-ctx.Done():
				return
			}
			c.mu.Lock()
			ended := a.ended
			c.mu.Unlock()
			if learn(ctx); ctx.Err() == nil {
				c.mu.Lock()
				a.vouched = ended
				c.mu.Unlock()
			}
		}
	}()
}

// Absent reports whether the client is in an absence, or has yet to learn others' marks after one.
func (c *Client) Absent() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.absences.held() || c.absences.underWay(time.Now())
}

func (a *absences) held() bool { return a.vouched != a.ended }
