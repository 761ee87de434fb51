package admit

import (
	"time"

	"golang.org/x/time/rate"

	"regioncheck/api"
)

const (
	// A tenant may have leastOut challenges out, or what the ledger is known to save in outFor if that is more.
	// Two coordinators that have just started thus issue 50,000 before one is submitted.
	leastOut = 25_000
	outFor   = 5 * time.Second

	lifeSeconds = int64(api.ChallengeLife / time.Second)
)

// A tab counts one tenant's challenges that are live and not yet submitted, by the second of their issue.
// A count can be negative, since other coordinators' challenges are submitted here too.
type tab struct {
	seconds [lifeSeconds]int
	out     int
	// lapsing is how many a second expire unsubmitted. They cost the ledger nothing.
	lapsing float64
	pace    *rate.Limiter // nil until too many are out
}

// outstanding keeps slow provers from running up more saves than the ledger can make in time. The ledger's wait shows that
// only once they submit, so a tenant with many challenges out is held to a rate that is no rush.
type outstanding struct {
	tabs   map[string]*tab
	second int64
}

// advance forgets the challenges that have expired.
func (o *outstanding) advance(now time.Duration) {
	second := int64(now / time.Second)
	if second == o.second {
		return
	}
	for tenant, t := range o.tabs {
		for s := max(o.second, second-lifeSeconds) + 1; s <= second; s++ {
			lapsed := &t.seconds[s%lifeSeconds]
			t.lapsing = max(t.lapsing*(1-1/float64(lifeSeconds)), float64(*lapsed))
			t.out, *lapsed = t.out-*lapsed, 0
		}
		if t.seconds == [lifeSeconds]int{} {
			delete(o.tabs, tenant)
		}
	}
	o.second = second
}

func (o *outstanding) issued(now time.Duration, tenant string) {
	o.advance(now)
	t := o.tabs[tenant]
	if t == nil {
		t = new(tab)
		o.tabs[tenant] = t
	}
	t.seconds[o.second%lifeSeconds]++
	if t.out++; t.pace != nil {
		t.pace.ReserveN(instant(now), 1)
	}
}

func (o *outstanding) submitted(now time.Duration, tenant string, age time.Duration) {
	o.advance(now)
	second := int64(max(now-max(age, 0), 0) / time.Second)
	if t := o.tabs[tenant]; t != nil && o.second-second < lifeSeconds {
		t.seconds[second%lifeSeconds]--
		t.out--
	}
}

// hasRoom reports whether the tenant may have another challenge, of a ledger that is known to make so many saves a second.
func (o *outstanding) hasRoom(now time.Duration, tenant string, saves float64, queueing bool) bool {
	o.advance(now)
	t := o.tabs[tenant]
	if t == nil {
		return true
	}
	most := max(leastOut, saves*outFor.Seconds())
	if t.pace != nil { // Or each submission would make room for an ask, however long it then waits for its save.
		most /= 2
	}
	if float64(t.out)-t.lapsing*float64(lifeSeconds) < most { // Those that will lapse are no load.
		t.pace = nil
		return true
	}
	if queueing { // Those that are out will fill the ledger by themselves.
		saves = 0
	}
	pace := leastRush + rush*(saves+t.lapsing)
	if t.pace == nil {
		t.pace = rate.NewLimiter(rate.Limit(pace), int(pace))
		t.pace.ReserveN(instant(now), int(pace)-api.MaxBatch)
	} else if t.pace.Limit() != rate.Limit(pace) {
		t.pace.SetLimitAt(instant(now), rate.Limit(pace))
		t.pace.SetBurstAt(instant(now), int(pace))
	}
	return t.pace.TokensAt(instant(now)) > 0
}
