// Package clock keeps the ledger's time on one replica.
//
// The time is counted in epochs. Within one it runs on the monotonic clock, passes from replica
// to replica, and never goes back, so it measures a challenge's age. It also keeps near a majority
// of the voters' wall clocks, so it serves as a date. A replica that cannot have both has lost the
// epoch, and if it leads it starts another. It goes on counting until then, so that it can say how far the date
// leaps, which is what package steady needs.
package clock

import (
	"slices"
	"sync"
	"time"

	"regioncheck/internal/ledger/steady"
)

const (
	// freshFor is how long a peer's reading is believed.
	freshFor = 2 * time.Second
	// The time loses one part in slowBy while it is more than tolerance ahead of most wall clocks.
	slowBy    = 20
	tolerance = 100 * time.Millisecond
	// maxGap is how far from most wall clocks the time can be within an epoch.
	maxGap = steady.MaxSlip
	// aheadFor is how long the time must be that far ahead. A late reading makes it seem so for a moment.
	aheadFor = time.Second
)

// A Reading is one replica's two clocks, as times since 1970.
type Reading struct {
	Wall, Ledger time.Duration
	// Epoch is the one that Ledger is counted in. If it is 0, Ledger is only a guess.
	Epoch uint64
}

// A Source reads this machine's clocks. The monotonic one may start anywhere.
type Source func() (wall, monotonic time.Duration)

var origin = time.Now()

// System is the operating system's Source.
func System() (wall, monotonic time.Duration) {
	now := time.Now()
	return time.Duration(now.UnixNano()), now.Sub(origin)
}

type heard struct {
	Reading
	at time.Duration
}

// A Clock is safe for concurrent use.
type Clock struct {
	source Source
	name   string

	mu       sync.Mutex
	epoch    uint64 // the log's
	counting bool   // ledger is the time of that epoch
	measured bool   // it has been, and so ledger is what that time would be now
	ledger   time.Duration
	first    heard         // the time that First last gave
	at       time.Duration // the monotonic time at which ledger was right
	nearAt   time.Duration // when it was last not known to be over maxGap ahead
	voters   []string
	last     map[string]heard
}

// New returns the named replica's clock, which is in no epoch.
func New(name string, source Source) *Clock {
	_, now := source()
	return &Clock{source: source, name: name, at: now, last: map[string]heard{}}
}

// SetVoters says whose wall clocks count.
func (c *Clock) SetVoters(voters []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.voters = voters
}

// Hear takes a peer's reading. One that is late errs behind, and the wall clocks make that up.
func (c *Clock) Hear(peer string, r Reading) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.advance()
	c.last[peer] = heard{r, c.at}
	c.catchUp(peer)
}

// catchUp counts on from a voter's last reading, if that is of the log's epoch.
func (c *Clock) catchUp(peer string) {
	if h := c.last[peer]; h.Epoch != 0 && h.Epoch == c.epoch && slices.Contains(c.voters, peer) {
		c.ledger = max(c.ledger, h.Ledger+c.at-h.at)
		c.counting, c.measured = true, true
	}
}

// Follow takes the epoch and the time that the log has reached. The log does not say how long ago
// that was, so only Start or a peer sets the clock counting in a new epoch.
func (c *Clock) Follow(epoch uint64, timeMs int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.advance()
	if epoch != c.epoch {
		c.epoch, c.ledger = epoch, 0
		c.counting, c.measured = false, false
		for peer := range c.last { // the leader's reading can come before its entry is applied
			c.catchUp(peer)
		}
	}
	c.ledger = max(c.ledger, time.Duration(timeMs)*time.Millisecond)
}

// A Change is one instant in the times of two epochs.
type Change struct {
	// Last is the old epoch's time. Unless Measured is set, that may be later.
	Last     time.Duration
	Measured bool
	First    time.Duration
}

// First returns the time at which a new epoch should start, if a majority of the voters has been heard.
func (c *Clock) First() (Change, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.advance()
	reached, notPassed, known := c.majority()
	change := Change{Last: c.ledger, Measured: c.measured, First: max(reached, min(c.ledger, notPassed))}
	c.first = heard{Reading{Ledger: change.First}, c.at}
	return change, known
}

// Start begins to count an epoch, from the instant of First. Only its proposer may call it, once, when the log has it.
func (c *Clock) Start(epoch uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.advance()
	if epoch == c.epoch {
		c.ledger = max(c.ledger, c.first.Ledger+c.at-c.first.at)
		c.nearAt = c.at
		c.counting, c.measured = true, true
	}
}

// Read returns this replica's clocks.
func (c *Clock) Read() Reading {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.advance()
	r := Reading{Wall: c.last[c.name].Wall, Ledger: c.ledger}
	if c.counting {
		r.Epoch = c.epoch
	}
	return r
}

// NowMs returns the ledger's time in Unix milliseconds.
func (c *Clock) NowMs() int64 { return c.Read().Ledger.Milliseconds() }

func (c *Clock) advance() {
	wall, now := c.source()
	elapsed := now - c.at
	c.ledger, c.at, c.last[c.name] = c.ledger+elapsed, now, heard{Reading{Wall: wall}, now}

	reached, notPassed, known := c.majority()
	// A dead peer's last reading may have waited in a socket, so it must not count for all of aheadFor.
	if _, notPassed, known := c.majorityWithin(aheadFor / 2); !known || c.ledger <= notPassed+maxGap {
		c.nearAt = now
	}
	switch {
	case !known || !c.counting:
	case c.ledger < reached-maxGap || now-c.nearAt > aheadFor:
		c.counting = false
	case c.ledger > notPassed+tolerance:
		c.ledger -= elapsed / slowBy
	default:
		c.ledger = max(c.ledger, reached)
	}
}

// majority returns the latest time that a majority of the voters' wall clocks have reached, and the
// earliest that a majority have not passed. No minority of clocks, however wrong, moves a time between the two.
func (c *Clock) majority() (reached, notPassed time.Duration, known bool) {
	return c.majorityWithin(freshFor)
}

// majorityWithin is majority for the readings that are younger than an age.
func (c *Clock) majorityWithin(age time.Duration) (reached, notPassed time.Duration, known bool) {
	walls := make([]time.Duration, 0, 9)
	for _, voter := range c.voters {
		if h, ok := c.last[voter]; ok && c.at-h.at < age {
			walls = append(walls, h.Wall+c.at-h.at)
		}
	}
	quorum := len(c.voters)/2 + 1
	if len(walls) < quorum {
		return 0, 0, false
	}
	slices.Sort(walls)
	return walls[len(walls)-quorum], walls[quorum-1], true
}
