package picking

import (
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"text/tabwriter"

	"golang.org/x/sync/errgroup"
)

// RunAll measures the regions on all cores.
func (s *Study) RunAll(ids []string) ([]Result, error) {
	results := make([]Result, len(ids))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, id := range ids {
		group.Go(func() (err error) {
			results[i], err = s.Run(id)
			return err
		})
	}
	return results, group.Wait()
}

// Sum pools results under one name, so that each region weighs alike.
func Sum(name string, results []Result) Result {
	sum := Result{Region: name}
	for _, r := range results {
		sum.Provers += r.Provers
		sum.Provable += r.Provable
		sum.Hinted.pool(r.Hinted)
		sum.Blind.pool(r.Blind)
	}
	return sum
}

func (p *Picks) pool(q Picks) {
	p.Confirmed += q.Confirmed
	p.BestEight += q.BestEight
	p.OneLost += q.OneLost
	p.Verifiers += q.Verifiers
	p.Flights = append(p.Flights, q.Flights...)
}

// writeTable gives a row for each region, and one that sums the states and one the countries.
func writeTable(w io.Writer, results []Result) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	const picks = "confirmed\tof fleet\tbest eight\tone lost\tverifiers\tp99 flight\t"
	fmt.Fprint(table, "\twhole\twith a hint:\t\t\t\t\t\twith none:\t\t\t\t\t\t\n", "region\tfleet\t", picks, picks, "\n")
	for _, group := range []string{"states", "countries"} {
		rows := slices.DeleteFunc(slices.Clone(results), func(r Result) bool {
			return strings.Contains(r.Region, "-") != (group == "states")
		})
		if len(rows) > 1 {
			rows = append(rows, Sum(group, rows))
		}
		for _, r := range rows {
			fmt.Fprintf(table, "%s\t%s\t%s%s\n", r.Region, percent(r.Provable, r.Provers), r.Hinted.cells(r), r.Blind.cells(r))
		}
	}
	return table.Flush()
}

func (p *Picks) cells(r Result) string {
	if len(p.Flights) == 0 {
		return "no set\t\t\t\t\t\t"
	}
	p99 := slices.Sorted(slices.Values(p.Flights))[len(p.Flights)*99/100]
	best := "-"
	if p.BestEight > 0 {
		best = percent(p.BestEight, r.Provable)
	}
	return fmt.Sprintf("%s\t%s\t%s\t%s\t%.2f\t%d ms\t", percent(p.Confirmed, r.Provers), percent(p.Confirmed, r.Provable),
		best, percent(p.OneLost, r.Provable), float64(p.Verifiers)/float64(len(p.Flights)), p99.Milliseconds())
}

func percent(part, whole int) string {
	if whole == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f%%", 100*float64(part)/float64(whole))
}
