package roster

import (
	"fmt"
	"slices"
	"time"
)

const (
	// dateSlack is how far ahead of most verifiers' wall clocks a date may be. It allows for beats on their way.
	dateSlack = 5 * time.Second
	// earlySlack is how far behind them it may be. An early date passes no gate that the true one would fail.
	earlySlack = time.Minute
	dateEvery  = 250 * time.Millisecond
)

// readDates takes the median of the wall clocks of the verifiers that are up. Those that are down keep their votes for a
// later one of these clocks, so that a few that are behind do not become most when others stop. For the date that NoEarlier
// goes by they keep them for an earlier one, so that a few that are ahead do not. The caller holds r.mu.
func (r *Roster) readDates(now time.Duration) {
	if now < r.datesDue && r.dateOrigin.Load() != nil {
		return
	}
	r.datesDue = now + dateEvery
	var origins, absent []time.Duration
	for _, m := range r.members {
		if v := m.view.Load(); v.up() {
			origins = append(origins, v.wall-v.heardAt)
		} else if v.issuer != nil && m.expected {
			absent = append(absent, v.wall-v.heardAt)
		}
	}
	slices.Sort(origins)
	if len(origins) == 0 {
		r.latestOrigin.Store(nil)
	} else {
		r.latestOrigin.Store(&origins[len(origins)-1])
	}
	if len(origins) < crowd { // one liar would decide
		r.dateOrigin.Store(nil)
		r.earlyOrigin.Store(nil)
		return
	}
	all := slices.Concat(origins, absent)
	slices.Sort(all)
	r.dateOrigin.Store(new(min(max(origins[len(origins)/2], all[len(all)/2]), origins[len(origins)-1])))
	r.earlyOrigin.Store(new(max(min(origins[(len(origins)-1)/2], all[(len(all)-1)/2]), origins[0])))
}

func (r *Roster) dateFrom(origin *time.Duration) int64 {
	if origin == nil {
		return 0
	}
	return (*origin + r.now()).Milliseconds()
}

// DateMs returns the date in Unix milliseconds by most verifiers' clocks, or 0 if too few are up.
func (r *Roster) DateMs() int64 { return r.dateFrom(r.dateOrigin.Load()) }

// LatestMs returns the date by the latest of this machine's clock and those of the verifiers that are up.
func (r *Roster) LatestMs() int64 {
	return max(r.wall().UnixMilli(), r.dateFrom(r.latestOrigin.Load()))
}

// NoLater returns a date as it is, unless most verifiers' clocks put it in the future. Then it returns their date, and an
// error that says so. If too few are up, it never changes the date, and the error means that every clock at hand is behind it.
func (r *Roster) NoLater(dateMs int64) (int64, error) {
	if theirs := r.DateMs(); theirs != 0 {
		return NoLater(dateMs, theirs)
	}
	return dateMs, Supported(dateMs, r.LatestMs())
}

// NoEarlier returns an error if most verifiers' clocks put a date well in the past. If too few are up, this machine's decides.
func (r *Roster) NoEarlier(dateMs int64) error {
	theirs := r.dateFrom(r.earlyOrigin.Load())
	clocks, owners := "most verifiers' clocks", "verifiers"
	if theirs == 0 {
		theirs = r.wall().UnixMilli()
		clocks, owners = "this coordinator's clock, and it hears too few verifiers to tell which is wrong", "coordinator"
	}
	if behind := time.Duration(theirs-dateMs) * time.Millisecond; behind > earlySlack {
		return fmt.Errorf("the ledger's time is %v behind %s: set the clocks of the replicas, or of the %s", behind.Round(time.Second), clocks, owners)
	}
	return nil
}

// NoLater is Roster.NoLater for a caller that has been told DateMs.
func NoLater(dateMs, theirs int64) (int64, error) {
	if ahead := time.Duration(dateMs-theirs) * time.Millisecond; ahead > dateSlack {
		return theirs, fmt.Errorf("the ledger's time is %v ahead of most verifiers' clocks: set the clocks of the replicas, or of the verifiers",
			ahead.Round(time.Second))
	}
	return dateMs, nil
}

// Supported is the error of Roster.NoLater while DateMs is 0, for a caller that has been told LatestMs.
func Supported(dateMs, latestMs int64) error {
	if lead := time.Duration(dateMs-latestMs) * time.Millisecond; lead > dateSlack {
		return fmt.Errorf("the ledger's time is %v ahead of this coordinator's clock, and no verifier that it hears bears that out: "+
			"set the clocks of the replicas, or of the coordinator", lead.Round(time.Second))
	}
	return nil
}
