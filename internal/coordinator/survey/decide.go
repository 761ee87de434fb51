// Package survey finds verifiers that are not where they are listed.
//
// Verifiers time one another. A round trip too short for the two stated
// positions is a conflict: one of the two is misplaced or lying, and the trip
// cannot say which. Two honest verifiers never conflict, so the blame goes to
// the one that conflicts with several that are each less in doubt. Decide is
// that rule, and Run applies it to a live fleet.
package survey

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/judge"
)

// quorum is how many accusers it takes to set a verifier aside. A liar can
// forge a conflict with anyone, but is only ever one accuser.
const quorum = 2

// noteTooFewMetros has no count in it, since each new note rewrites the catalog.
const noteTooFewMetros = "too few of the other metros have timed it"

const noteElsewhere = "it does not answer its peers at its listed address"

// Host is a verifier as it is listed.
type Host struct {
	api.Listing
	Standing catalog.Standing
	// Early keeps it on probation for now, whoever has timed it.
	Early bool
	// Elsewhere does too, since the machine that was timed may not be the one at its address.
	Elsewhere bool
}

// Trip is a round trip that one verifier timed to another's key.
type Trip struct {
	Timer, Prover string
	RTT           time.Duration
}

// Finding is the standing that a host should have, and what is wrong with it.
type Finding struct {
	Standing catalog.Standing
	Note     string
}

// shortfallKm is how far the prover's stated position lies beyond what the
// round trip allows. The trip is a conflict if this is positive.
func shortfallKm(timer, prover api.Listing, rtt time.Duration, speed float64) float64 {
	return distanceKm(timer, prover) - judge.RadiusKm(rtt, speed, timer.ErrorKm) - prover.ErrorKm
}

func distanceKm(a, b api.Listing) float64 {
	return geo.DistanceKm(geo.Point(a.Position), geo.Point(b.Position))
}

// A party is a host while its case is heard.
type party struct {
	Host
	note      string
	timers    []*party
	conflicts map[*party]conflict // the worst with each peer that is not set aside
}

type conflict struct {
	rtt         time.Duration
	shortfallKm float64
}

// Decide returns a finding for every host, by name. It is a pure function, and
// the order of its inputs does not matter.
//
// A host that is set aside stays so, and its trips are ignored. A host on
// probation becomes active when most other metros have timed it and it has no
// conflict left. A conflict that blames nobody changes no standing.
func Decide(hosts []Host, trips []Trip, speed float64) map[string]Finding {
	parties := gather(hosts, trips, speed)
	for p := mostToBlame(parties); p != nil; p = mostToBlame(parties) {
		p.Standing, p.note = catalog.SetAside, "not where it is listed: "+p.describe()
		for peer := range p.conflicts {
			delete(peer.conflicts, p)
		}
		clear(p.conflicts)
	}
	fleet := metrosOf(parties)
	findings := make(map[string]Finding, len(parties))
	for _, p := range parties {
		f := Finding{p.Standing, p.note}
		switch {
		case len(p.conflicts) > 0:
			f.Note = "in dispute: " + p.describe()
		case p.Standing != catalog.Probation:
		case p.Elsewhere:
			f.Note = noteElsewhere
		case !p.Early && p.timedByMostOf(fleet):
			f.Standing = catalog.Active
		default:
			f.Note = noteTooFewMetros
		}
		findings[p.Verifier] = f
	}
	return findings
}

// gather returns the parties in the order of their names.
func gather(hosts []Host, trips []Trip, speed float64) []*party {
	byName := make(map[string]*party, len(hosts))
	for _, h := range hosts {
		byName[h.Verifier] = &party{Host: h, conflicts: map[*party]conflict{}}
	}
	for _, t := range trips {
		timer, prover := byName[t.Timer], byName[t.Prover]
		if timer == nil || prover == nil || timer.Standing == catalog.SetAside || prover.Standing == catalog.SetAside {
			continue
		}
		prover.timers = append(prover.timers, timer)
		if km := shortfallKm(timer.Listing, prover.Listing, t.RTT, speed); km > timer.conflicts[prover].shortfallKm {
			timer.conflicts[prover], prover.conflicts[timer] = conflict{t.RTT, km}, conflict{t.RTT, km}
		}
	}
	return slices.SortedFunc(maps.Values(byName), byVerifier)
}

func byVerifier(a, b *party) int { return cmp.Compare(a.Verifier, b.Verifier) }

// mostToBlame returns the party with the most accusers against it, among
// those that a quorum of less doubted accusers contradict, or nil.
func mostToBlame(parties []*party) (worst *party) {
	doubt := map[*party]int{}
	for _, p := range parties {
		if len(p.conflicts) > 0 {
			doubt[p] = p.accusers(func(*party) bool { return true })
		}
	}
	for _, p := range parties {
		if doubt[p] > doubt[worst] && p.accusers(func(peer *party) bool { return doubt[peer] < doubt[p] }) >= quorum {
			worst = p
		}
	}
	return worst
}

// accusers counts the credible peers that p conflicts with. A metro's
// newcomers count as one, since one wrong coordinate can misplace them all.
func (p *party) accusers(credible func(*party) bool) int {
	active, newcomers := 0, map[string]bool{}
	for peer := range p.conflicts {
		switch {
		case !credible(peer):
		case peer.Standing == catalog.Active:
			active++
		default:
			newcomers[peer.Metro] = true
		}
	}
	return active + len(newcomers)
}

// timedByMostOf reports whether over half of the fleet's other metros have timed p.
func (p *party) timedByMostOf(fleet map[string]bool) bool {
	heard := metrosOf(p.timers)
	delete(heard, p.Metro)
	return 2*len(heard) > len(fleet)-1
}

// metrosOf returns the metros of the parties that are not set aside.
func metrosOf(parties []*party) map[string]bool {
	metros := map[string]bool{}
	for _, p := range parties {
		if p.Standing != catalog.SetAside {
			metros[p.Metro] = true
		}
	}
	return metros
}

// describe names p's quickest conflict, which is the best clue to where the
// misplaced one of the two really is.
func (p *party) describe() string {
	peer := slices.MinFunc(slices.Collect(maps.Keys(p.conflicts)), func(a, b *party) int {
		return cmp.Or(cmp.Compare(p.conflicts[a].rtt, p.conflicts[b].rtt), byVerifier(a, b))
	})
	text := fmt.Sprintf("%.2f ms from %s, listed %.0f km away",
		p.conflicts[peer].rtt.Seconds()*1000, peer.Verifier, distanceKm(p.Listing, peer.Listing))
	if more := len(p.conflicts) - 1; more > 0 {
		text += fmt.Sprintf(", and too near %d more", more)
	}
	return text
}
