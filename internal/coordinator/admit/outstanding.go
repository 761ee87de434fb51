package admit

import (
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"regioncheck/api"
	"regioncheck/internal/base/credit"
)

const (
	// A tenant may have leastOut challenges out, or what the ledger is known to save in outFor if that is more.
	// Two coordinators that have just started thus issue 50,000 before one is submitted.
	leastOut = 25_000
	outFor   = 5 * time.Second

	// A ledger that is limited has shown its capacity. A tenant gets nothing while it has more challenges out than that
	// saves in fillsFor, and over leastFill.
	fillsFor, leastFill = api.ChallengeLife / 2, 2000

	// Past leastOut it gets so many times what the ledger is known to save, and leastRush asks a second more.
	rush, leastRush = 1.25, 150

	// Each challenge that is submitted vouches for at most so many others of its second having been abandoned.
	mostAbandoned = 2

	lifeSeconds = int64(api.ChallengeLife / time.Second)
)

// A cohort is the challenges that a tenant got in one second.
type cohort struct {
	// Submitted can pass issued, since other coordinators' challenges are submitted here too.
	issued, submitted int
	lately            int // submitted in this second
	lapsed            int // of the cohort that was a life older
}

// abandoned is how many of them seem to have been left: much of the cohort has been submitted, and the rest is not following.
func (c *cohort) abandoned() int {
	rest := c.issued - c.submitted
	if c.lately*int(lifeSeconds) >= rest {
		return 0
	}
	return min(rest, mostAbandoned*c.submitted)
}

// A tab counts one tenant's live challenges.
type tab struct {
	cohorts           [lifeSeconds]cohort
	issued, submitted int
	// idle is how many are expected to expire unsubmitted. They cost the ledger nothing.
	idle int
	// fills says that they are enough to fill a ledger that is limited.
	fills bool
	pace  *rate.Limiter // nil until too many are out
}

// expire makes room for the cohort of a new second.
func (t *tab) expire(second int64) {
	c := &t.cohorts[second%lifeSeconds]
	t.issued, t.submitted = t.issued-c.issued, t.submitted-c.submitted
	*c = cohort{lapsed: max(c.issued-c.submitted, 0)}
}

// review ends a second, and reports whether anything is left to count.
func (t *tab) review() bool {
	abandoned, lapsed := 0, 0
	for i := range t.cohorts {
		c := &t.cohorts[i]
		abandoned, lapsed = abandoned+c.abandoned(), lapsed+c.lapsed
		c.lately = 0
	}
	t.idle = max(abandoned, lapsed)
	return t.issued > 0
}

// outstanding keeps slow provers from running up more saves than the ledger can make in time. The ledger's wait shows that
// only once they submit, so a tenant with many challenges out is held to a rate that is no rush.
type outstanding struct {
	tabs   map[string]*tab
	second int64
	// total is the rate of the ledger's saves from all coordinators, and totals what that was in each second of the last life.
	total  float64
	totals [lifeSeconds]float64
}

// advance forgets the challenges that have expired.
func (o *outstanding) advance(now time.Duration) {
	second := int64(now / time.Second)
	if second == o.second {
		return
	}
	for s := max(o.second, second-lifeSeconds) + 1; s <= second; s++ {
		o.totals[s%lifeSeconds] = o.total
		for _, t := range o.tabs {
			t.expire(s)
		}
	}
	maps.DeleteFunc(o.tabs, func(_ string, t *tab) bool { return !t.review() })
	o.second = second
}

func (o *outstanding) issued(now time.Duration, tenant string) {
	o.advance(now)
	t := o.tabs[tenant]
	if t == nil {
		t = new(tab)
		o.tabs[tenant] = t
	}
	t.cohorts[o.second%lifeSeconds].issued++
	if t.issued++; t.pace != nil {
		t.pace.ReserveN(instant(now), 1)
	}
}

func (o *outstanding) submitted(now time.Duration, tenant string, age time.Duration) {
	o.advance(now)
	second := int64(max(now-max(age, 0), 0) / time.Second)
	if t := o.tabs[tenant]; t != nil && o.second-second < lifeSeconds {
		c := &t.cohorts[second%lifeSeconds]
		c.submitted, c.lately, t.submitted = c.submitted+1, c.lately+1, t.submitted+1
	}
}

// hasRoom reports whether the tenant may have another challenge.
func (o *outstanding) hasRoom(now time.Duration, tenant string, ledger credit.Grant, total float64) bool {
	o.total = total
	o.advance(now)
	t := o.tabs[tenant]
	if t == nil {
		return true
	}
	out := float64(t.issued - t.submitted - t.idle)
	fill := max(ledger.Proven*fillsFor.Seconds(), leastFill)
	if t.fills { // Those that it has submitted since are still waiting.
		fill /= 2
	}
	if t.fills = ledger.Budget > 0 && out > fill; t.fills {
		return false
	}
	most := max(leastOut, ledger.Proven*outFor.Seconds())
	if t.pace != nil { // Or each submission would make room for an ask, however long it then waits for its save.
		most /= 2
	}
	if out < most {
		t.pace = nil
		return true
	}
	lapsing := max(t.idle/int(lifeSeconds), t.cohorts[o.second%lifeSeconds].lapsed)
	pace := leastRush + rush*(o.saves(t, ledger)+float64(lapsing))
	if t.pace == nil {
		t.pace = rate.NewLimiter(rate.Limit(pace), int(pace))
		t.pace.ReserveN(instant(now), int(pace)-api.MaxBatch)
	} else if t.pace.Limit() != rate.Limit(pace) {
		t.pace.SetLimitAt(instant(now), rate.Limit(pace))
		t.pace.SetBurstAt(instant(now), int(pace))
	}
	return t.pace.TokensAt(instant(now)) > 0
}

// saves is how many of a tenant's checks the ledger can be trusted to save in a second.
func (o *outstanding) saves(t *tab, ledger credit.Grant) float64 {
	switch {
	case ledger.Queueing: // Those that are out will fill it by themselves.
		return 0
	case t.issued > (1+mostAbandoned)*t.submitted: // Few come back here. If the ledger's saves have risen, they may go to other coordinators.
		return max(ledger.Proven, o.total-slices.Min(o.totals[:]))
	}
	return ledger.Proven
}
