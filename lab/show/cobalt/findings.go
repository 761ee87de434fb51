package cobalt

import (
	"fmt"
	"maps"
	"slices"
	"text/tabwriter"

	"regioncheck/api"
	"regioncheck/lab/world"
)

// expect prints a finding, and notes it if it is not as it should be.
func (s *show) expect(right bool, format string, args ...any) {
	mark := "ok   "
	if !right {
		mark, s.wrong = "WRONG", true
	}
	fmt.Fprintf(s.out, mark+" "+format+"\n", args...)
}

func statesOf(status *api.FleetStatus) map[string]api.ServerStatus {
	states := map[string]api.ServerStatus{}
	for _, s := range status.Servers {
		states[s.Name] = s
	}
	return states
}

// judge holds a status against the truth.
func (s *show) judge(when string, status *api.FleetStatus) {
	var misplaced, caught, fooled, accused, alarms int
	honest, states := map[api.ServerState]int{}, statesOf(status)
	for _, each := range s.servers {
		switch state := states[each.name]; {
		case each.misplaced():
			misplaced++
			caught += count(state.Flagged && state.State != api.StateSilent)
			fooled += count(!state.ConfirmedAt.IsZero())
		case each != s.stopped:
			honest[state.State]++
			accused += count(state.State == api.StateOutside || state.State == api.StateSilent || state.Cause == api.CauseNotAtSite)
			alarms += count(state.Flagged)
		}
	}
	fmt.Fprintf(s.out, "      %s:\n", when)
	// On slower links a server just over the border can look like an honest one.
	s.expect(fooled == 0 && (caught == misplaced || s.delays != "fibre"), "  of %d misplaced, %d ever confirmed and %d flagged", misplaced, fooled, caught)
	s.expect(accused == 0, "  of the honest, %d confirmed, %d unprovable and %d flagged; %d called outside, elsewhere or silent",
		honest[api.StateConfirmed], honest[api.StateUnprovable], alarms, accused)
}

func (s *show) table(status *api.FleetStatus) {
	states, found := statesOf(status), map[world.Site]map[string]int{}
	stated := map[world.Site]string{}
	for _, each := range s.servers {
		if found[each.truth] == nil {
			found[each.truth], stated[each.truth] = map[string]int{}, each.stated.Name
		}
		label := string(states[each.name].State)
		if cause := states[each.name].Cause; cause != "" {
			label += " (" + string(cause) + ")"
		}
		found[each.truth][label]++
	}
	table := tabwriter.NewWriter(s.out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nPROMISED\tSTATED SITE\tTRULY AT\tSTATES AFTER TWO INTERVALS")
	for _, site := range world.Sites() {
		fmt.Fprintf(table, "%s\t%s\t%s\t", site.Promised, stated[site], site.Name)
		for _, label := range slices.Sorted(maps.Keys(found[site])) {
			fmt.Fprintf(table, "%d %s  ", found[site][label], label)
		}
		fmt.Fprintln(table)
	}
	fmt.Fprintln(table)
	_ = table.Flush() // Nobody is left to tell.
}

func count(yes bool) int {
	if yes {
		return 1
	}
	return 0
}
