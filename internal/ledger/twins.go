package ledger

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/rpc"
)

const attendEvery = 500 * time.Millisecond

// Attend tells the leader that this run of a coordinator is at work, until ctx ends. One client of each coordinator
// calls it, so a second caller with the same name is a twin.
func (c *Client) Attend(ctx context.Context) {
	request := codec.AppendBytes(codec.AppendUvarints(nil, rand.Uint64()), c.id.Name)
	for sleep.For(ctx, attendEvery) == nil {
		trying, cancel := context.WithTimeout(ctx, attendEvery)
		_, _ = c.call(trying, rpc.KindAttend, request) // the next will do
		cancel()
	}
}

// Twins names, in order, the replicas and coordinators that any replica knows to be running twice.
func Twins(status Status) (names []string) {
	for _, m := range status.Members {
		names = append(names, m.Twins...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Replicas fence a run that a copy has replaced. But if most voters are copied, their originals are a majority that need never
// hear of it. A client that has heard the copies can tell, since a process that has ended never comes back. So it makes no request
// while most voters are runs that it has seen replaced.

var errSuperseded = errors.New("most replicas run twice, and this coordinator has heard later copies of those in reach: " +
	"stop the copies, and restart the replicas")

// keptRuns is how many runs a client remembers of each address.
const keptRuns = 8

// noteRun follows each announcement.
func (s *server) noteRun() {
	if b := s.announcement; b != nil && b.Run != 0 && !slices.Contains(s.runs, b.Run) {
		s.runs = append(s.runs, b.Run)
		s.runs = s.runs[max(len(s.runs)-keptRuns, 0):]
	}
}

// superseded reports whether the run that answers now had been followed by another.
func (s *server) superseded() bool {
	if s == nil || s.announcement == nil {
		return false
	}
	i := slices.Index(s.runs, s.announcement.Run)
	return i >= 0 && i < len(s.runs)-1
}

// mostAreSuperseded needs the client's lock.
func (c *Client) mostAreSuperseded() bool {
	var count int
	for _, replica := range c.view.Replicas {
		if !replica.Learner && c.servers[replica.Addr].superseded() {
			count++
		}
	}
	return count >= c.view.Quorum()
}
