package admit

import (
	"time"

	"regioncheck/api"
)

const (
	// Each challenge that is submitted vouches for at most so many others of its second having been abandoned.
	mostAbandoned = 2

	lifeSeconds = int64(api.ChallengeLife / time.Second)
)

// A cohort is the challenges that a tenant got in one second.
type cohort struct {
	// Submitted can pass issued, since other coordinators' challenges are submitted here too.
	issued, submitted int
	lately            int // submitted in this second
}

// settled reports whether some of the cohort has been submitted, and the rest is not following.
func (c *cohort) settled() bool {
	rest := c.issued - c.submitted
	return c.submitted > 0 && (rest <= 0 || c.lately*int(lifeSeconds) < rest)
}

// A tab counts one tenant's live challenges.
type tab struct {
	cohorts  [lifeSeconds]cohort
	reserved int
}

// reservations count the challenges that may yet be submitted. Each reserves its save from its issue until it is
// submitted, seems abandoned or expires. Nothing is kept for any one challenge, so one that is dropped needs no release.
type reservations struct {
	tabs   map[string]*tab
	second int64
	total  int
	// abandoned is the share of the settled cohorts that was never submitted.
	abandoned float64
}

// yield is the share of challenges that are submitted.
func (r *reservations) yield() float64 { return 1 - r.abandoned }

func (r *reservations) of(tenant string) int {
	if t := r.tabs[tenant]; t != nil {
		return t.reserved
	}
	return 0
}

// advance lets reservations lapse, once in each second.
func (r *reservations) advance(now time.Duration) {
	second := int64(now / time.Second)
	if second == r.second {
		return
	}
	settled, abandoned := 0, 0
	r.total = 0
	for tenant, t := range r.tabs {
		for s := max(r.second, second-lifeSeconds) + 1; s <= second; s++ {
			t.cohorts[s%lifeSeconds] = cohort{}
		}
		live := 0
		t.reserved = 0
		for i := range t.cohorts {
			c := &t.cohorts[i]
			rest := c.issued - c.submitted
			if c.settled() {
				left := min(max(rest, 0), mostAbandoned*c.submitted)
				settled += c.issued
				abandoned += left
				rest -= left
			}
			live += c.issued
			t.reserved += rest
			c.lately = 0
		}
		if live == 0 {
			delete(r.tabs, tenant)
		} else {
			r.total += t.reserved
		}
	}
	r.second = second
	r.abandoned = float64(abandoned) / float64(max(settled, 1))
}

func (r *reservations) issued(now time.Duration, tenant string) {
	r.advance(now)
	t := r.tabs[tenant]
	if t == nil {
		t = new(tab)
		r.tabs[tenant] = t
	}
	t.cohorts[r.second%lifeSeconds].issued++
	t.reserved++
	r.total++
}

func (r *reservations) submitted(now time.Duration, tenant string, age time.Duration) {
	r.advance(now)
	second := int64(max(now-max(age, 0), 0) / time.Second)
	if t := r.tabs[tenant]; t != nil && r.second-second < lifeSeconds {
		c := &t.cohorts[second%lifeSeconds]
		c.submitted++
		c.lately++
		t.reserved--
		r.total--
	}
}
