package admit

import (
	"time"

	"regioncheck/internal/base/credit"
	"regioncheck/internal/base/meter"
)

// The first answer after a pause takes a few round trips more, on a new connection.
const reconnectTrips, longestReconnect = 4, 250 * time.Millisecond

// Now and then a save waits for a few writes in a row. On slow disks that is a long pause, which a light load can sit out.
const upkeepWrites = 3

// lightLoad is the most work that such a load piles up in a pause.
const lightLoad = 150

// afterStall is how long the leader may take to hear of the present from most coordinators.
const afterStall = 400 * ms

// lateWait is the wait for the ledger at which a check misses its second.
const lateWait = 900 * ms

// The share of repeats is that of about the last repeatsOver, and counts up to mostRepeats.
const repeatsOver, mostRepeats = 100 * ms, 0.5

// A Leader grants credits to all coordinators. A *ledger.Client is one. Neither method may block.
type Leader interface {
	Claim(credit.Claim)
	// Grant returns the answer to a recent claim, if there is one.
	Grant() (credit.Grant, bool)
}

// A queued resource is one that work waits for: the cores or the ledger. Its readings become claims.
//
// The leader's grant counts if there is one, since only the leader sees every coordinator. This coordinator's own bank
// decides otherwise. If stricter, it also decides while its checks are late and the others' wait far less, and if a flood came
// during a stall, of which the leader has yet to hear.
type queued struct {
	read   func() meter.Reading
	leader Leader // may be nil
	bank   *credit.Bank
	out    *outstanding

	claim             credit.Claim
	claimedAt         time.Duration
	own               credit.Grant
	apart             bool // Any limit is its own: its work waits far longer than the others', or the leader's last word set none.
	silent, waryUntil time.Duration
	stall, stalledAt  time.Duration // the last wait of over credit.LongestBacklog, and when it was measured
	piledUp           int           // work that has arrived since any was served
	due               float64       // admitted asks a second whose work would be arriving now
	worked            float64       // work a second, over about the time that Busy is taken over
	repeats           float64       // the share of the work that turns out a repeat
	taken             float64       // asks since the last claim
}

func (q *queued) grant(now time.Duration, u use) (credit.Grant, bool) {
	credit.Smooth(&q.due, float64(u.taken)/u.span.Seconds(), u.span, u.lag)
	if q.taken += float64(u.taken) - u.spared; now-q.claimedAt >= q.bank.Step {
		q.measure(now, u)
		q.claimedAt = now
		q.own = q.bank.Claim(now, 0, q.claim.After(q.own))
		if q.leader != nil {
			q.leader.Claim(q.claimForLeader(now))
		}
	}
	stalled := q.silent > q.longestSilence()
	if stalled {
		q.waryUntil = now + afterStall
		q.bank.Stalled()
	}
	return q.choose(now), stalled
}

// claimForLeader repeats a long stall's wait for a moment, unless the leader has set a limit. It sets one at once if it sees that
// wait beside a flood, but the callers that the stall held up may ask again only after the first quick answers.
func (q *queued) claimForLeader(now time.Duration) credit.Claim {
	claim := q.claim
	granted, fresh := q.leader.Grant()
	switch {
	case claim.Wait > credit.LongestBacklog:
		q.stall, q.stalledAt = claim.Wait, now
	case now < q.stalledAt+afterStall && (!fresh || granted.Budget == 0):
		claim.Wait = max(claim.Wait, q.stall)
	}
	return claim
}

// longestSilence is how long the resource may serve nothing before it counts as stalled.
func (q *queued) longestSilence() time.Duration {
	more := min(reconnectTrips*min(q.own.Floor, q.own.Wait), longestReconnect)
	if q.piledUp <= lightLoad {
		more = max(more, min(upkeepWrites*q.claim.Wait, credit.LongestBacklog-credit.LongestPause))
	}
	return credit.LongestPause + more
}

func (q *queued) choose(now time.Duration) credit.Grant {
	if q.leader == nil {
		return q.own
	}
	granted, fresh := q.leader.Grant()
	stricter := q.own.Budget > 0 && (granted.Budget == 0 || q.own.Budget < granted.Budget)
	slower := fresh && stricter && q.claim.Wait > lateWait && q.bank.Apart(q.claim.Wait, granted.Wait)
	q.apart = slower || granted.Budget == 0 && granted.Wait > 0
	flooded := stricter && now < q.waryUntil && q.claim.Demand > 2*q.own.Capacity
	if !fresh || slower || flooded {
		return q.own
	}
	return granted
}

// measure brings the claim up to date.
func (q *queued) measure(now time.Duration, u use) {
	r, c := q.read(), &q.claim
	q.silent = r.Silent
	q.piledUp = r.Arrived
	switch {
	case r.Served > 0 && r.Span > 0:
		q.noteRepeats(r)
		arrived, long := float64(r.Arrived)*(1-q.repeats)/r.Span.Seconds(), 700*ms+2*u.lag
		c.Wait = max(r.Wait, 1)
		credit.Smooth(&c.Admitted, q.due, r.Span, long)
		credit.Smooth(&c.MeanArrived, arrived, r.Span, long)
		credit.Smooth(&c.Arrived, arrived, r.Span, 100*ms)
		if r.Busy > 0 && q.bank.CheckCost > 0 {
			credit.Smooth(&q.worked, float64(r.Served)/r.Span.Seconds(), r.Span, 400*ms)
			c.Rated = q.worked / r.Busy / q.bank.CheckCost
		}
	case r.Silent > c.Wait+q.bank.Long/2 && r.Arrived > lightLoad: // On a thin link a flood would pile up before the next answer.
		c.Wait = r.Silent
	case r.Silent == 0 && max(r.Span, now-q.claimedAt) > credit.Life: // It is idle.
		*c = credit.Claim{}
		q.own.Budget, q.own.Prompt, q.own.Rule = 0, 0, credit.NoLimit
	}
	span := (now - q.claimedAt).Seconds()
	q.out.advance(now)
	c.Demand, c.Taken, q.taken = u.demand, q.taken/span, 0
	c.Served, c.Open = float64(r.Served+r.Dummies)/span, float64(r.Open)*(1-q.repeats)
	if q.bank.Kind == credit.Cores { // Requests that lie unread in the kernel show only in the wait.
		c.Open = max(c.Open, c.Served*c.Wait.Seconds())
	}
	c.Out, c.Over, c.Abandoning = float64(max(q.out.out, 0)), float64(max(-q.out.out, 0)), q.out.abandoning
	c.Backlog = r.Backlog
	c.Lag = u.lag
}

// noteRepeats follows their share. A repeat never counts as served, so it must not count as arrived or open either.
// Callers repeat what is late, so each short queue would otherwise look longer, and its load like a rush.
func (q *queued) noteRepeats(r meter.Reading) {
	share := float64(r.Dropped) / float64(r.Dropped+r.Served)
	if r.Backlog > lateWait { // Saves are being given up. They are dropped too, but their callers bring them back.
		share = 0
	}
	credit.Smooth(&q.repeats, min(share, mostRepeats), r.Span, repeatsOver)
}
