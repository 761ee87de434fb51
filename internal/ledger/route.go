package ledger

import (
	"context"
	"time"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/placement"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/pki/identity"
)

const reportEvery = 200 * time.Millisecond

// chooseLeader returns the leader of the highest term.
func (c *Client) chooseLeader() (leader *server) {
	if c.leader.leads() && c.servers[c.leader.link.Addr()] == c.leader {
		leader = c.leader
	}
	for _, s := range c.servers {
		if s.leads() && (leader == nil || s.announcement.Term > leader.announcement.Term) {
			leader = s
		}
	}
	if leader == nil || c.replaced(leader) {
		return nil
	}
	return leader
}

// replaced reports whether a replica in reach knows of a later history than this one's, or copies have replaced most voters.
func (c *Client) replaced(old *server) bool {
	for _, s := range c.servers {
		if s.announcement != nil && !s.announcement.Excluded && s.announcement.View.History.Replaces(entry.HistoryOf(old.announcement.Term)) {
			return true
		}
	}
	return c.mostAreSuperseded()
}

// chooseRelay returns the nearest follower that hears a leader which this client does not hear, or cannot send to, or nil.
func (c *Client) chooseRelay(leader *server, now time.Time) (relay *server) {
	nearest := time.Duration(0)
	for _, s := range c.servers {
		roundTrip, heard := s.link.RoundTrip()
		// If this process was paused, the leader's announcements are only waiting to be read.
		steady := now.Sub(s.steadyAt) >= 2*rpc.AnnouncementEvery
		if !heard || !steady || s.announcement == nil || !s.announcement.Relays || c.id.Role != identity.Coordinator || c.replaced(s) || !s.outdoes(leader, now) {
			continue
		}
		if s == c.relay {
			return s
		}
		if relay == nil || roundTrip < nearest {
			relay, nearest = s, roundTrip
		}
	}
	return relay
}

// outdoes reports whether a follower is a better way to the ledger than the direct one. The leader may be nil.
func (s *server) outdoes(leader *server, now time.Time) bool {
	if s.stalled() {
		return false
	}
	if leader == nil || leader.announcement.Term < s.announcement.Term || leader.silent(now) {
		return true
	}
	// If all links stall together, the cause is at this end.
	since, stalled := leader.link.Stalled()
	return stalled && s.link.WorkedSince(since)
}

func (s *server) silent(now time.Time) bool {
	overdue := now.Sub(s.heardAt) - rpc.Silence
	return overdue >= 0 && overdue >= s.link.Grace()
}

func (s *server) stalled() bool {
	_, stalled := s.link.Stalled()
	return stalled
}

// route returns the link for a request, or nil, the kind to send on it, and a channel that closes when those change.
func (c *Client) route(kind rpc.Kind) (*rpc.Link, rpc.Kind, <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s, sent := c.leader, kind
	if c.relay != nil {
		s, sent = c.relay, kind|rpc.Relayed
	}
	switch {
	case s == nil || c.absences.held() && kind != rpc.KindTime && kind != rpc.KindMarks:
		return nil, sent, c.changed
	case !kind.Bulk():
		return s.link, sent, c.changed
	case s.bulk == nil:
		s.bulk = rpc.NewLink(c.id, s.link.Addr(), func(string, *rpc.Announcement) {})
	}
	return s.bulk, sent, c.changed
}

// report tells the leader how far each replica is, and how much this client saves, until it is closed.
func (c *Client) report() {
	ticker := time.NewTicker(reportEvery)
	defer ticker.Stop()
	for least := new(placement.Least); ; {
		select {
		case <-ticker.C:
		case <-c.closed:
			return
		}
		c.claimIfIdle()
		report := rpc.Report{Client: c.number, Coordinator: placement.Coordinator{Weight: c.savedBytes.Swap(0), RoundTrips: placement.RoundTrips{}}}
		if saves := c.reported.Read(time.Now()); saves.Served > 0 {
			report.Late = saves.Wait - least.Note(time.Now(), saves.Wait)
		}
		c.mu.Lock()
		for _, s := range c.servers {
			measure := s.link.Lately
			if s == c.leader {
				measure = s.link.RoundTrip
			}
			if roundTrip, heard := measure(); heard && s.announcement != nil && !s.stalled() {
				report.RoundTrips[s.name] = roundTrip
			}
		}
		c.mu.Unlock()
		_, _ = c.tryOnce(rpc.KindReport, report.Encode()) // the next will do
	}
}

// tryOnce makes a request that is not worth repeating.
func (c *Client) tryOnce(kind rpc.Kind, payload []byte) ([]byte, error) {
	link, sent, changed := c.route(kind)
	if link == nil {
		return nil, rpc.ErrElsewhere
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	return link.Call(ctx, changed, sent, payload)
}
