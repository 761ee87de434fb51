package client

import (
	"context"
	"slices"
	"time"
)

const (
	// A coordinator that shed a call shares its work with farther ones for fullFor.
	fullFor = 500 * time.Millisecond
	// failedFor is the least time that one which failed is tried only after the others.
	failedFor = 500 * time.Millisecond

	// Each coordinator is pinged every pingEvery while the client is in use, and every hastyPing while it is quiet.
	pingEvery, hastyPing = time.Second, 40 * time.Millisecond
	// One that has had busyCalls since its last ping gets the next after busyPing, to follow its load in a rush.
	busyCalls, busyPing = 100, 100 * time.Millisecond
	// Until another has answered, each watch also pings so many more as witnesses. To ping all would flood a cluster that is slow.
	witnesses = 2
	// firstTrips are timed hastily too, as any one may have met a queue.
	firstTrips = 4
	// A coordinator that owes an answer is quiet after leastQuiet and two round trips with no word, and silent once
	// a ping has waited as long again. If its round trip is not known, it is quiet after firstQuiet.
	leastQuiet, firstQuiet = 60 * time.Millisecond, 500 * time.Millisecond
	// A coordinator that answers pings, but no call for stuckAfter, is tried only after the others for stuckFor.
	stuckAfter, stuckFor = checkTimeout, 10 * time.Second
	// inUseFor is how long after its last call a client stops pinging, unless an answer is still owed.
	inUseFor = 5 * time.Second
)

var errSilent = silenceError{}

type silenceError struct{}

func (silenceError) Error() string { return "the coordinator has fallen silent" }
func (silenceError) Timeout() bool { return true }

// pool chooses among coordinators. It has no I/O, no clock and no lock: a caller drives it.
type pool struct {
	members []*coordinator
	// A sticky pool keeps to home until that fails, and pings only when something is wrong.
	sticky bool
	home   *coordinator
	usedAt time.Time
	dealer
	left []*coordinator // for take to work in
}

type coordinator struct {
	url  string
	hash uint32 // of url
	// learned says that it came from the cluster's list, and listed that one which was given has been on that list.
	learned, listed bool

	open int
	// dealt counts the recent calls that it was dealt, and load is what it last said of its cores.
	dealt, load float64
	counted     bool // It has not been down since dealt was set.
	// owed has the calls that should be answered promptly, and how to end each. While it has had some, no call has been
	// answered since waitingSince, and neither a call nor a ping since owedSince.
	owed                    map[*context.CancelCauseFunc]bool
	waitingSince, owedSince time.Time
	heardAt                 time.Time
	// down is set by a failure, and cleared by an answer from downUntil on.
	down      bool
	downUntil time.Time
	fullUntil time.Time
	backlog   backlog

	pinging   bool
	pingedAt  time.Time
	unpinged  int             // calls since then
	trips     []time.Duration // of the latest pings
	trippedAt time.Time       // when the last of those was added
	shortest  time.Duration   // of those
}

func newPool(urls []string, sticky bool) *pool {
	p := &pool{sticky: sticky}
	for _, url := range urls {
		p.members = append(p.members, newCoordinator(url))
	}
	return p
}

func newCoordinator(url string) *coordinator {
	return &coordinator{url: url, hash: hashOf(url), owed: map[*context.CancelCauseFunc]bool{}}
}

// rtt is the shortest recent round trip, as the longer ones met a queue. One that is not known counts as long.
func (c *coordinator) rtt() time.Duration {
	if len(c.trips) == 0 {
		return time.Hour
	}
	return c.shortest
}

// take returns the coordinator for a call that those have failed already, or nil if none is left. One that is down is
// left only if all are. After one has shed the call, only those that have shed nothing lately are left.
func (p *pool) take(w wish, tried []*coordinator, shed bool, avoid func(*coordinator, time.Time) bool, now time.Time) *coordinator {
	full := func(c *coordinator) bool { return now.Before(c.fullUntil) }
	p.left = append(p.left[:0], p.members...)
	left := prefer(p.left, func(c *coordinator) bool { return !c.down })
	left = slices.DeleteFunc(left, func(c *coordinator) bool {
		return slices.Contains(tried, c) || shed && (c.down || full(c))
	})
	if len(left) == 0 {
		return nil
	}
	if avoid != nil {
		left = prefer(left, func(c *coordinator) bool { return !avoid(c, now) })
	}
	switch issuer := slices.IndexFunc(left, func(c *coordinator) bool { return c.url == w.issuer }); {
	case p.sticky && slices.Contains(left, p.home):
	case p.sticky:
		p.home = p.deal(left, p.members, 0)
	case issuer >= 0 && left[issuer].backlog.wait <= issuerPatience:
		p.home = left[issuer]
	default:
		p.home = p.deal(p.nearest(left, w.area, full), p.members, w.area)
	}
	p.usedAt = now
	p.home.open++
	p.home.unpinged++
	return p.home
}

func (p *pool) inUse(now time.Time) bool {
	return now.Sub(p.usedAt) <= inUseFor || slices.ContainsFunc(p.members, func(c *coordinator) bool { return len(c.owed) > 0 })
}

// prefer keeps the coordinators that are good, unless none is.
func prefer(from []*coordinator, good func(*coordinator) bool) []*coordinator {
	if !slices.ContainsFunc(from, good) {
		return from
	}
	return slices.DeleteFunc(from, func(c *coordinator) bool { return !good(c) })
}

func (c *coordinator) owe(end *context.CancelCauseFunc, now time.Time) {
	if len(c.owed) == 0 {
		c.waitingSince, c.owedSince = now, now
	}
	c.owed[end] = true
}

// hear notes an answer, and whether it shows that the coordinator can serve.
func (c *coordinator) hear(serving bool, now time.Time) {
	c.heardAt, c.owedSince = now, now
	if !serving {
		c.fail(now)
	} else if !now.Before(c.downUntil) {
		c.down = false
	}
}

func (c *coordinator) fail(now time.Time) { c.avoidUntil(now.Add(failedFor)) }

func (c *coordinator) avoidUntil(until time.Time) {
	if c.down, c.counted = true, false; until.After(c.downUntil) {
		c.downUntil = until
	}
}

// leave ends its calls, so that they go to another.
func (c *coordinator) leave(until time.Time) {
	c.avoidUntil(until)
	for end := range c.owed {
		(*end)(errSilent)
	}
	clear(c.owed)
}

// answeredAfter reports whether a coordinator other than c has been serving since then.
func (p *pool) answeredAfter(then time.Time, c *coordinator) bool {
	return slices.ContainsFunc(p.members, func(other *coordinator) bool { return other != c && !other.down && other.heardAt.After(then) })
}

// noteTrip keeps the shortest trip of each second, so that many pings in a rush do not push out those from before it.
func (c *coordinator) noteTrip(trip time.Duration, now time.Time) {
	const kept = 16
	if last := len(c.trips) - 1; len(c.trips) >= firstTrips && now.Sub(c.trippedAt) < pingEvery {
		c.trips[last] = min(c.trips[last], trip)
	} else {
		c.trips, c.trippedAt = append(c.trips[max(0, len(c.trips)+1-kept):], trip), now
	}
	c.shortest = slices.Min(c.trips)
}

// watch ends the calls to coordinators that have fallen silent, and returns those to ping. A coordinator is silent only
// if another has answered meanwhile, since it may be the client's own network that is slow.
func (p *pool) watch(now time.Time) (ping []*coordinator) {
	var hasty []*coordinator
	unwitnessed := false
	for _, c := range p.members {
		patience := firstQuiet
		if len(c.trips) > 0 && !p.sticky {
			patience = leastQuiet + 2*c.rtt()
		}
		if len(c.owed) > 0 && p.answeredAfter(c.waitingSince.Add(stuckAfter+patience), c) {
			c.leave(now.Add(stuckFor))
		}
		quietAt := c.owedSince.Add(patience)
		if len(c.owed) == 0 || now.Before(quietAt) {
			continue
		}
		hasty = append(hasty, c)
		witnessed := p.answeredAfter(quietAt, c)
		unwitnessed = unwitnessed || !witnessed
		// The wait is counted from a ping, which a stall of the client itself would have put off too.
		unanswered := c.pinging && now.Sub(c.pingedAt) >= patience || c.down
		if unanswered && witnessed {
			c.leave(now.Add(failedFor))
		}
	}
	if unwitnessed {
		hasty = append(hasty, p.nextWitnesses(hasty, now)...)
	}
	for _, c := range p.members {
		if !c.pinging && p.pingIsDue(c, slices.Contains(hasty, c), now.Sub(c.pingedAt)) {
			c.pinging, c.pingedAt, c.unpinged, ping = true, now, 0, append(ping, c)
		}
	}
	return ping
}

func (p *pool) pingIsDue(c *coordinator, hasty bool, since time.Duration) bool {
	switch {
	case hasty || !p.sticky && !c.down && len(c.trips) < firstTrips:
		return since >= hastyPing
	case c.down:
		return since >= failedFor
	case c.unpinged >= busyCalls:
		return since >= busyPing && !p.sticky
	}
	return since >= pingEvery && !p.sticky
}

// nextWitnesses returns those, other than the quiet ones, that were pinged longest ago.
func (p *pool) nextWitnesses(quiet []*coordinator, now time.Time) []*coordinator {
	others := slices.DeleteFunc(slices.Clone(p.members), func(c *coordinator) bool {
		return c.pinging || now.Sub(c.pingedAt) < hastyPing || slices.Contains(quiet, c)
	})
	slices.SortFunc(others, func(a, b *coordinator) int { return a.pingedAt.Compare(b.pingedAt) })
	return others[:min(len(others), witnesses)]
}
