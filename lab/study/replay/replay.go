package replay

import (
	"net/netip"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/parallel"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/pick"
	"regioncheck/internal/coordinator/survey"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
	"regioncheck/internal/geo/region"
)

// Country is a region that every host claims to be in.
type Country struct {
	Code   string
	Region *region.Region
}

// Result is what a replay found.
type Result struct {
	Hosts int `json:"hosts"`
	// Unused are the hosts that the survey did not make active.
	Unused    []Unused `json:"unused"`
	Countries []Tally  `json:"countries"`
	// WithoutSurvey is Countries with every host used as a verifier.
	WithoutSurvey []Tally `json:"without_survey"`
}

// Unused is a host that is set aside, or left on probation.
type Unused struct {
	Host     string           `json:"host"`
	Standing catalog.Standing `json:"standing"`
	Note     string           `json:"note"`
}

// Tally is how the claims to one country were judged.
type Tally struct {
	Country string `json:"country"`
	// Listed counts the hosts that are listed in it, and Confirmed those of them that are confirmed.
	Listed    int `json:"listed"`
	Confirmed int `json:"confirmed"`
	// Wrong are the confirmed hosts that are listed elsewhere. Found are the same,
	// but set aside by the survey, so that their listing is known to be false.
	Wrong []string `json:"wrong"`
	Found []string `json:"found"`
}

// Run surveys the hosts as a new cluster, and then judges every host's claim to
// every country.
func Run(m *Matrix, countries []Country, speed float64) Result {
	hosts := make([]survey.Host, len(m.Hosts))
	for i, h := range m.Hosts {
		hosts[i] = survey.Host{Listing: h.Listing, Standing: catalog.Probation}
	}
	t := trial{Matrix: m, speed: speed, findings: survey.Decide(hosts, m.Trips, speed), rtt: map[[2]string]time.Duration{}}
	for _, trip := range m.Trips {
		t.rtt[[2]string{trip.Timer, trip.Prover}] = trip.RTT
	}
	result := Result{Hosts: len(hosts), Countries: make([]Tally, len(countries)), WithoutSurvey: make([]Tally, len(countries))}
	var active []Host
	for _, h := range m.Hosts {
		if f := t.findings[h.Verifier]; f.Standing == catalog.Active {
			active = append(active, h)
		} else {
			result.Unused = append(result.Unused, Unused{h.Verifier, f.Standing, f.Note})
		}
	}
	parallel.Each(countries, func(i int, c *Country) {
		result.Countries[i], result.WithoutSurvey[i] = t.tally(*c, active), t.tally(*c, m.Hosts)
	})
	return result
}

type trial struct {
	*Matrix
	speed    float64
	findings map[string]survey.Finding
	rtt      map[[2]string]time.Duration // by timer and prover
}

func (t *trial) tally(c Country, verifiers []Host) Tally {
	fleet, hints := make([]pick.Verifier, len(verifiers)), []geo.Point{c.Region.Centre()}
	for i, v := range verifiers {
		fleet[i] = pick.Verifier{Metro: v.Metro, Position: geo.Point(v.Position), ErrorKm: v.ErrorKm}
		if c.Region.Contains(fleet[i].Position) {
			hints = append(hints, fleet[i].Position)
		}
	}
	picker, tally := pick.New(c.Region, fleet, t.speed), Tally{Country: c.Code}
	for _, h := range t.Hosts {
		// A coastal city can fall just outside a coarse border.
		listed := h.Country == c.Code || c.Region.Contains(geo.Point(h.Position))
		if listed {
			tally.Listed++
		}
		switch {
		case !t.confirms(c.Region, h, verifiers, picker, hints):
		case listed:
			tally.Confirmed++
		case t.findings[h.Verifier].Standing == catalog.SetAside:
			tally.Found = append(tally.Found, h.Verifier)
		default:
			tally.Wrong = append(tally.Wrong, h.Verifier)
		}
	}
	return tally
}

// confirms reports whether the whole fleet confirms the prover, or the pick for
// any of the hints does. A few reports can pass where all of them disagree, so a
// cheater would try them all.
func (t *trial) confirms(r *region.Region, prover Host, verifiers []Host, picker *pick.Picker, hints []geo.Point) bool {
	reports, timed := make([]judge.Measurement, len(verifiers)), make([]bool, len(verifiers))
	var all []int
	for i, v := range verifiers {
		reports[i] = judge.Measurement{Metro: v.Metro, Position: geo.Point(v.Position), ErrorKm: v.ErrorKm, Addr: netip.IPv6Loopback()}
		if reports[i].RTT, timed[i] = t.rtt[[2]string{v.Verifier, prover.Verifier}]; timed[i] {
			all = append(all, i)
		}
	}
	confirmedBy := func(picked []int) bool {
		in := judge.Input{Region: r, Speed: t.speed, Policy: waived}
		for _, i := range picked {
			in.Valid = append(in.Valid, reports[i])
		}
		return judge.Judge(in).Outcome == api.Confirmed
	}
	return confirmedBy(all) || slices.ContainsFunc(hints, func(hint geo.Point) bool {
		picked, err := picker.Pick(&hint, waived, func(i int) (float64, bool) { return 0, timed[i] })
		return err == nil && confirmedBy(picked)
	})
}

// waived leaves a misplaced host to the survey, whose effect is what a replay measures.
var waived = api.Policy{Waive: []api.Waiver{api.WaiveAnchor, api.WaiveSurviveLiar}}
