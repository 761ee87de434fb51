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
		ends = append(ends, period{From: at, To: f.servedAfter(at) + epochSpreads})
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

// servedAfter gives the first instant at which a check that was asked after the given one had its verdict.
func (f *findings) servedAfter(at instant) instant {
	served := never - epochSpreads
	for _, c := range f.Checks {
		if _, returned := c.span(); c.Asked.Sent > at {
			served = min(served, returned)
		}
	}
	return served
}

// epochEnds gives the instants of restores, forces and steps of clocks, and those at which most replicas were starting at once.
func (f *findings) epochEnds() []instant {
	ends := slices.Clone(f.Steps)
	for _, l := range f.Losses {
		ends = append(ends, l.To)
	}
	return append(ends, f.majorityStarts()...)
}

// majorityStarts gives the instants at which most replicas were starting at once. It is not enough that most were dead:
// if the ledger served before the last of a majority started, the others had recovered.
func (f *findings) majorityStarts() (ends []instant) {
	dead := slices.DeleteFunc(slices.Clone(f.Faults), func(fault fault) bool { return fault.Kind != killed || !strings.HasPrefix(fault.Node, "l") })
	for _, death := range dead {
		var starts []instant
		for _, other := range dead {
			if other.From <= death.From && death.From <= other.To {
				starts = append(starts, other.To)
			}
		}
		if slices.Sort(starts); len(starts) > f.Replicas/2 && starts[f.Replicas/2] < f.servedAfter(death.From) {
			ends = append(ends, starts[f.Replicas/2])
		}
	}
	return ends
}
