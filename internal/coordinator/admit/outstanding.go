package admit

import (
	"maps"
	"time"

	"regioncheck/api"
)

const (
	// Each challenge that is submitted vouches for at most so many others of its second having been abandoned.
	// With more, slow provers that pass for those could bring more work than the ledger serves.
	mostAbandoned = 1

	// A tenant is prompt if it has no more challenges out than it got and submitted in the last promptSeconds.
	promptSeconds = 3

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
	return t.issued+t.submitted > 0
}

// outstanding counts the challenges whose work is still to come. With slow provers that is all there is to show a rush.
type outstanding struct {
	tabs   map[string]*tab
	second int64
	// out is below 0 if more of other coordinators' challenges are submitted here than the reverse.
	out int
	// abandoning is the share of the last second's challenges that will expire unsubmitted, going by their tenants' earlier ones.
	abandoning float64
}

// advance forgets the challenges that have expired.
func (o *outstanding) advance(now time.Duration) {
	second := int64(now / time.Second)
	if second == o.second {
		return
	}
	issued, abandoned := 0.0, 0.0
	o.out = 0
	maps.DeleteFunc(o.tabs, func(_ string, t *tab) bool {
		last := float64(t.cohorts[o.second%lifeSeconds].issued)
		for s := max(o.second, second-lifeSeconds) + 1; s <= second; s++ {
			t.expire(s)
		}
		live := t.review()
		idle := min(t.idle, max(t.issued-t.submitted, 0))
		o.out += t.issued - t.submitted - idle
		issued, abandoned = issued+last, abandoned+last*float64(idle)/float64(max(t.issued, 1))
		return !live
	})
	o.second, o.abandoning = second, abandoned/max(issued, 1)
}

// prompt reports whether a tenant's checks come back so soon that a queue would warn of too many.
func (o *outstanding) prompt(tenant string) bool {
	t := o.tabs[tenant]
	if t == nil {
		return false
	}
	back := 0
	for second := max(o.second-promptSeconds+1, 0); second <= o.second; second++ {
		back += t.cohorts[second%lifeSeconds].submitted
	}
	return back > 0 && t.issued-t.submitted-t.idle <= back
}

func (o *outstanding) tab(tenant string) *tab {
	t := o.tabs[tenant]
	if t == nil {
		t = new(tab)
		o.tabs[tenant] = t
	}
	return t
}

func (o *outstanding) issued(now time.Duration, tenant string) {
	o.advance(now)
	t := o.tab(tenant)
	t.cohorts[o.second%lifeSeconds].issued++
	t.issued++
	o.out++
}

// submitted counts a submission, or with a count of -1 takes one back.
func (o *outstanding) submitted(now time.Duration, tenant string, age time.Duration, count int) {
	o.advance(now)
	if second := int64(max(now-max(age, 0), 0) / time.Second); o.second-second < lifeSeconds {
		t := o.tab(tenant)
		c := &t.cohorts[second%lifeSeconds]
		c.submitted, c.lately, t.submitted = c.submitted+count, max(c.lately+count, 0), t.submitted+count
		o.out -= count
	}
}
