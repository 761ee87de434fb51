package herd

// This file says what each coordinator's admission made of the ledger, once a second.

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"regioncheck/internal/coordinator/admit"
	"regioncheck/lab/study/rig"
)

// A limit is one coordinator's view of the ledger in the middle of a second.
type limit struct {
	Budget, Capacity     float64
	Rule                 string
	Wait, Floor, Backlog time.Duration
}

func (c *coordinator) noteLimit(at time.Duration) {
	load, stats := c.admission.Load(admit.LedgerBusy), c.client.SaveStats()
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.tally.at(at)
	s.Limits = append(s.Limits, limit{load.Budget, load.Capacity, load.Rule.String(), load.Wait, load.Floor, stats.Backlog})
}

// printLimits writes a row for each second. Times are the middle coordinator's, and rates those of all together.
func (s *summary) printLimits(table io.Writer) {
	fmt.Fprintln(table, "Admission\tlimited\tbudgets\tcapacity\twait ms\tfloor\tbacklog\tthe longest\trules and refusals")
	for i := range s.whole().to {
		var budget, capacity float64
		var waits, floors, backlogs []time.Duration
		limited, counts := 0, maps.Clone(s.Tally.Seconds[i].Refusals)
		for _, l := range s.Tally.Seconds[i].Limits {
			budget, capacity = budget+l.Budget, capacity+l.Capacity
			waits, floors, backlogs = append(waits, l.Wait), append(floors, l.Floor), append(backlogs, l.Backlog)
			if l.Budget > 0 {
				limited++
				counts["by the rule "+l.Rule]++
			}
		}
		ms := func(times []time.Duration, share float64) int64 { return rig.Quantile(times, share).Milliseconds() }
		fmt.Fprintf(table, "%d\t%d\t%.0f\t%.0f\t%d\t%d\t%d\t%d\t%s\n", i, limited, budget, capacity,
			ms(waits, 0.5), ms(floors, 0.5), ms(backlogs, 0.5), ms(backlogs, 1), strings.Join(listCounts(counts), "; "))
	}
}

func listCounts(counts map[string]int) (list []string) {
	for _, what := range slices.Sorted(maps.Keys(counts)) {
		list = append(list, fmt.Sprintf("%d %s", counts[what], what))
	}
	return list
}
