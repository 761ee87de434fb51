package main

import (
	"cmp"
	"slices"
)

// coresEach leaves room for floods and starts. A scenario uses under one core for most of its time.
const coresEach = 3

// coresNeeded is how many of the machine's cores are set aside while the scenario plays.
func (s scenario) coresNeeded() int {
	cores := cmp.Or(s.cores, coresEach)
	if s.cuts {
		cores++ // for the relays
	}
	return cores
}

// shortScenarios are those that take least time, with the shortest last. A run's table of times says which they are.
var shortScenarios = []string{
	"links", "twin", "revoke", "statements", "disks", "restore", "catalog", "survivor", "retention",
	"tail-recover", "tail-restore", "tail-force", "erasure", "disaster", "deleted",
}

// inStartingOrder keeps few cores idle. Scenarios start strictly in turn, so those that need more cores than usual go first:
// later, each would hold up the rest until enough were free at once. The short ones go last, so that all end together.
func inStartingOrder(names []string) []string {
	return slices.SortedStableFunc(slices.Values(names), func(a, b string) int {
		return cmp.Or(
			cmp.Compare(scenarios[b].cores, scenarios[a].cores),
			cmp.Compare(slices.Index(shortScenarios, a), slices.Index(shortScenarios, b)),
		)
	})
}
