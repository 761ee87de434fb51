package cobalt

import (
	"fmt"
	"maps"
	"slices"
	"text/tabwriter"

	"regioncheck/api"
	"regioncheck/internal/base/parallel"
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

// figure prints a measurement that is neither right nor wrong, such as a time, which depends on the machine.
func (s *show) figure(format string, args ...any) {
	fmt.Fprintf(s.out, "      "+format+"\n", args...)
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
		case each != s.stopped && each.cheat == "":
			honest[state.State]++
			accused += count(state.Flagged && accuses(state.Cause))
			alarms += count(state.Flagged)
		}
	}
	fmt.Fprintf(s.out, "      %s:\n", when)
	// On slower links a server just over the border can look like an honest one, and so it can with few peers to be compared with.
	s.expect(fooled == 0 && (caught == misplaced || s.delays != "fibre" || s.share < 0.05), "  of %d misplaced, %d ever confirmed and %d flagged", misplaced, fooled, caught)
	s.expect(accused == 0, "  of the honest, %d confirmed, %d unprovable and %d flagged; %d flagged for anything but slowness",
		honest[api.StateConfirmed], honest[api.StateUnprovable], alarms, accused)
}

// judgeOutage holds the flags after an outage against those before it.
func (s *show) judgeOutage(before, after *api.FleetStatus) {
	was, is := statesOf(before), statesOf(after)
	added, cleared := map[string]int{}, 0
	for _, each := range s.servers {
		if each.misplaced() || each.cheat != "" || each == s.stopped {
			cleared += count(was[each.name].Flagged && !is[each.name].Flagged)
		} else if is[each.name].Flagged && !was[each.name].Flagged {
			added[labelOf(is[each.name])]++
		}
	}
	s.expect(len(added)+cleared == 0, "  the outage added the flags %v to honest servers, and cleared %d of the others'", added, cleared)
}

func (s *show) table(status *api.FleetStatus) {
	states, found := statesOf(status), map[world.Site]map[string]int{}
	stated := map[world.Site]string{}
	for _, each := range s.servers {
		if found[each.truth] == nil {
			found[each.truth], stated[each.truth] = map[string]int{}, each.stated.Name
		}
		found[each.truth][labelOf(states[each.name])]++
	}
	table := tabwriter.NewWriter(s.out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nPROMISED\tSTATED SITE\tTRULY AT\tSTATES AFTER THREE INTERVALS")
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

func labelOf(s api.ServerStatus) string {
	if s.Cause == "" {
		return string(s.State)
	}
	return fmt.Sprintf("%s (%s)", s.State, s.Cause)
}

// accuses reports whether a flag's cause is anything but slowness, which a busy machine can give an honest server.
func accuses(cause api.Cause) bool { return cause != api.CauseSlower && cause != api.CauseTooFar }

// countConfirmed compares the honest servers that are confirmed with those that the whole fleet could confirm.
func (s *show) countConfirmed(status *api.FleetStatus) {
	type counts struct{ servers, provable, confirmed int }
	provable := make([]bool, len(s.servers))
	parallel.Each(s.servers, func(i int, each **server) { provable[i] = s.wholeFleet(*each, (*each).truth) == api.Confirmed })
	states, byProof := statesOf(status), map[bool]*counts{false: {}, true: {}}
	for i, each := range s.servers {
		if c := byProof[each.data]; !each.misplaced() && each != s.stopped {
			c.servers, c.provable = c.servers+1, c.provable+count(provable[i])
			c.confirmed += count(states[each.name].State == api.StateConfirmed)
		}
	}
	for _, data := range []bool{false, true} {
		c, proof := byProof[data], map[bool]string{false: "key", true: "data"}[data]
		s.figure("  by their %s: %d of %d honest servers are confirmed, and all verifiers together could confirm %d",
			proof, c.confirmed, c.servers, c.provable)
	}
}

// wholeFleet is the outcome that the reports of all verifiers would give a server at a site.
func (s *show) wholeFleet(each *server, at world.Site) api.Outcome {
	r, _ := world.Region(each.stated.Promised) // newServers has read it.
	return s.links[at.Name].WholeFleet(r, each.position(at))
}

func count(yes bool) int {
	if yes {
		return 1
	}
	return 0
}
