package main

import (
	"net/http"
	"slices"
	"strings"
)

const (
	// shortestLife allows for the steps of 2 s by which the ledger's time follows clocks, and for a coordinator's estimate of it.
	shortestLife = 27 * second
	// epochSpreads is how long after a new epoch's first verdict a coordinator may still issue challenges of the old one.
	epochSpreads = 5 * second
)

// judgeExpiries allows an early challenge_expired only where docs/ledger.md lets an epoch end. So a failover costs no challenge.
func (f *findings) judgeExpiries() {
	var ends []period
	for _, at := range f.epochEnds() {
		served := never - epochSpreads
		for _, c := range f.Checks {
			if _, returned := c.span(); c.Asked.Sent > at {
				served = min(served, returned)
			}
		}
		ends = append(ends, period{From: at, To: served + epochSpreads})
	}
	for _, c := range f.Checks {
		for _, sub := range c.Submissions {
			if sub.Status == http.StatusGone && sub.Ended-c.earliest() < shortestLife && !f.lost[c.Challenge.ID] &&
				!slices.ContainsFunc(ends, func(p period) bool { return p.From < sub.Ended && c.Asked.Sent < p.To }) {
				f.breaks("2 a challenge lives its time", "%s, asked at %d, had expired at %d", c.Challenge.ID, c.Asked.Sent, sub.Ended)
				break
			}
		}
	}
}

// epochEnds gives the instants of restores, forces and steps of clocks, and those at which most replicas were dead.
func (f *findings) epochEnds() []instant {
	ends := slices.Clone(f.Steps)
	for _, l := range f.Losses {
		ends = append(ends, l.To)
	}
	dead := slices.DeleteFunc(slices.Clone(f.Faults), func(fault fault) bool { return fault.Kind != killed || !strings.HasPrefix(fault.Node, "l") })
	for _, death := range dead {
		together := 0
		for _, other := range dead {
			if other.From <= death.From && death.From <= other.To {
				together++
			}
		}
		if together > f.Replicas/2 {
			ends = append(ends, death.From)
		}
	}
	return ends
}
