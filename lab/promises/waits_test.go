package main

import (
	"maps"
	"slices"
	"testing"
)

func TestWaitsCountEveryAskToAWorkingCoordinator(t *testing.T) {
	var recorded trace
	recorded.Faults = []fault{{"c2", paused, 3, 4}}
	recorded.Refused = []reply{{Via: "c1", Ended: 5}, {Via: "c2", Ended: 6}, {Via: "c2", Sent: 5, Ended: 12}}
	recorded.Flood = []batch{{reply{Via: "c1", Ended: 8, Status: 429, Code: "overloaded"}, 3, 1}, {reply{Via: "c1", Ended: 9, Status: 200}, 1, 1}}
	want := map[string][]instant{"clients: unanswered": {5, 7}, "flood: overloaded": {8, 8}, "flood: issued": {8, 9}}
	if got := recorded.waits(); !maps.EqualFunc(got, want, slices.Equal) {
		t.Errorf("got %v", got)
	}
}
