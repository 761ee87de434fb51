package stamp

import (
	"fmt"
	"time"
)

// coarsestTick is 0.5 km of round trip, and still allows the slowest hardware counters.
const coarsestTick = 5 * time.Microsecond

// CheckTick refuses a clock that moves in coarse steps, as Linux's does when it has no counter
// that it trusts. Such a clock can shorten every round trip by up to a step, so that the second
// fastest is no defence.
func CheckTick(clock Clock) error {
	// One fine step is enough. The others may be long only because the thread lost its core.
	const readings = 10_000
	last := clock().After
	for range readings {
		r := clock()
		for _, step := range [...]time.Duration{r.Before - last, r.After - r.Before} {
			if step > 0 && step <= coarsestTick {
				return nil
			}
		}
		last = r.After
	}
	return fmt.Errorf("the clock moves in steps of over %v, which would shorten round trips: "+
		"see /sys/devices/system/clocksource/clocksource0/current_clocksource", coarsestTick)
}
