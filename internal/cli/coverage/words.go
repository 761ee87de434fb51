package coverage

import (
	"fmt"
	"math"
	"strings"

	"regioncheck/api"
)

// Percent writes a share. It says 0% and 100% only if they are exact.
func Percent(share float64) string {
	if share == 0 || share == 1 {
		return fmt.Sprintf("%.0f%%", 100*share)
	}
	return fmt.Sprintf("%.1f%%", min(max(math.Round(1000*share), 1), 999)/10)
}

// Sentence gives the main finding.
func (r *Report) Sentence() string {
	if r.Refusal != "" {
		return fmt.Sprintf("No challenge is issued for %s: %s.", r.Region, r.Refusal)
	}
	if r.Of == api.OfPeople {
		return fmt.Sprintf("With %g ms of access delay and a stretch of %g, %s of the people in %s are confirmed.",
			r.Link.AccessMs, r.Link.Stretch, Percent(r.Confirmed), r.Region)
	}
	return fmt.Sprintf("A prover with %g ms of access delay and a stretch of %g is confirmed in %s of %s.",
		r.Link.AccessMs, r.Link.Stretch, Percent(r.Confirmed), r.Region)
}

// Effect says what would come of the loss.
func (l Loss) Effect() string {
	switch {
	case l.Stops:
		return "no challenge is issued"
	case l.Fatal:
		return "nobody is confirmed"
	}
	return "leaves " + Percent(l.Confirmed)
}

// String is the site's position, as LAT,LON.
func (s Site) String() string { return fmt.Sprintf("%.3f,%.3f", s.Position.Lat, s.Position.Lon) }

// Effect says what would come of a verifier there.
func (s Site) Effect() string {
	text := Percent(s.Confirmed) + " confirmed"
	if s.Surrounds {
		text += ", and lets challenges be issued"
	}
	if len(s.Relieves) > 0 {
		text += ", and checks go on without " + strings.Join(s.Relieves, " or ")
	}
	return text
}

// NoLosses is what to say if the report has none.
func (r *Report) NoLosses() string {
	if r.Confirmed == 0 {
		return "Nobody is confirmed as it is."
	}
	return "No one verifier or metro costs as much as 1% of the " + r.Of + "."
}

// NoSites is what to say of a report that has none.
const NoSites = "No place was found where one more verifier would help."
