package ledger

import "time"

// SaveStats says how a client's saves fare.
type SaveStats struct {
	// First, Repeated and Failed count those that have ended. A repeated one found that its challenge had a verdict.
	First, Repeated, Failed uint64
	// Waiting have yet to be sent, and the oldest of them has waited for Backlog.
	Waiting int
	Backlog time.Duration
	// OpenBytes are sent and unanswered, of the WindowBytes that may be.
	OpenBytes, WindowBytes int
	// RoundTrip is the mean time to an answer, of late.
	RoundTrip time.Duration
}

// SaveStats returns them as of now.
func (c *Client) SaveStats() SaveStats {
	o := &c.outbox
	s := SaveStats{First: o.first.Load(), Repeated: o.repeated.Load(), Failed: o.failed.Load(), Backlog: o.backlog()}
	o.mu.Lock()
	defer o.mu.Unlock()
	s.Waiting, s.OpenBytes, s.RoundTrip = o.waiting.Len()+len(o.parked), o.window.Open(), o.window.RoundTrip()
	s.WindowBytes = s.OpenBytes + o.window.Room()
	return s
}

func (o *outbox) count(indexes []int, results []Result) {
	var first, failed uint64
	for _, i := range indexes {
		if results[i].Saved.First {
			first++
		} else if results[i].Err != nil {
			failed++
		}
	}
	o.first.Add(first)
	o.repeated.Add(uint64(len(indexes)) - first - failed)
	o.failed.Add(failed)
}
