package ledger

import (
	"time"

	"regioncheck/internal/ledger/clock"
)

// An Instant is a reading of the ledger's time.
type Instant struct {
	// Epoch is 0 while no leader is known to be counting one. Ms is then only a guess.
	Epoch uint64
	// Ms counts from 1970, and never decreases within an epoch.
	Ms int64
}

// leaderTime is the leader's last reading. It is under the client's lock.
type leaderTime struct {
	epoch   uint64
	ledger  time.Duration
	heardAt time.Time
	givenMs int64 // the highest in this epoch
}

func (t *leaderTime) hear(r clock.Reading) {
	if r.Epoch == 0 {
		t.epoch = 0 // and the last time that was more than a guess runs on
		return
	}
	if r.Epoch != t.epoch {
		t.givenMs = 0
	}
	t.epoch, t.ledger, t.heardAt = r.Epoch, r.Ledger, time.Now()
}

// Now returns the ledger's time, as last heard and since counted on the monotonic clock.
// Until it has been heard, it is this machine's time.
func (c *Client) Now() Instant {
	c.mu.Lock()
	defer c.mu.Unlock()
	t := &c.time
	if t.heardAt.IsZero() {
		return Instant{Ms: time.Now().UnixMilli()}
	}
	t.givenMs = max(t.givenMs, (t.ledger + time.Since(t.heardAt)).Milliseconds())
	return Instant{t.epoch, t.givenMs}
}

// NowMs returns the milliseconds of Now.
func (c *Client) NowMs() int64 { return c.Now().Ms }
