package trial

import (
	"cmp"
	"fmt"
	"io"
	"time"
)

// Write writes the report for a person. Tabs separate its columns.
func (r *Report) Write(w io.Writer) {
	fmt.Fprintf(w, "%s has %d verdicts %s.\n", r.Tenant, r.Verdicts, r.period())
	if r.LeftOut > 0 {
		fmt.Fprintf(w, "%d are left out, since they were erased or their asks had neither near_km nor a reference.\n", r.LeftOut)
	}
	if r.NearKm != nil {
		fmt.Fprintf(w, "All are decided again with a near_km of %g, in place of their asks' own.\n", *r.NearKm)
	}
	for _, region := range r.Regions {
		region.write(w)
	}
}

func (r *Report) period() string {
	return fmt.Sprintf("from %s to %s", r.From.UTC().Format(time.RFC3339), r.To.UTC().Format(time.RFC3339))
}

func (r *Region) write(w io.Writer) {
	fmt.Fprintf(w, "\n%s: %d checks, of which %s confirmed, %s near and %s neither\n\n", r.Region, r.Checks, percent(r.Confirmed), percent(r.Near), percent(r.Neither))
	fmt.Fprint(w, "  DECISION\tDOUBT\tCHECKS\tSHARE\tREFERENCE PASSED\tFAILED\n")
	for _, d := range r.Decisions {
		fmt.Fprintf(w, "  %s\t%s\t%d\t%s\t%d\t%d\n", d.Decision, cmp.Or(d.Doubt, "-"), d.Checks, percent(share(d.Checks, r.Checks)), d.Passed, d.Failed)
	}
	if r.Passed+r.Failed == 0 {
		fmt.Fprint(w, "\n  No ask had a reference, so there is nothing to compare.\n")
		return
	}
	r.Refused.write(w, "Of the reference's %d passes, %d would have been refused.", r.Passed)
	r.Taken.write(w, "Of its %d fails, %d would have been taken.", r.Failed)
	fmt.Fprint(w, "\n  NEAR_KM\tPASSES REFUSED\t\tFAILS TAKEN\n")
	for i, l := range r.Limits {
		if i == 0 || l.differs(r.Limits[i-1]) || i+1 < len(r.Limits) && l.differs(r.Limits[i+1]) {
			fmt.Fprintf(w, "  %g\t%s\t%d\t%s\t%d\n", l.NearKm, percent(l.PassesRefusedShare), l.PassesRefused, percent(l.FailsTakenShare), l.FailsTaken)
		}
	}
	fmt.Fprintf(w, "\n  The lowest limits at which the distance refuses at most %s of the passes:\n", percent(1.0/spared))
	fmt.Fprint(w, "\n  NETWORK\tCHECKS\tNEAR_KM\tPASSES REFUSED\tFAILS TAKEN\n")
	for _, each := range append([]*Region{r}, r.Networks...) {
		fmt.Fprintf(w, "  %s\t%d\t", cmp.Or(each.Network, "all"), each.Checks)
		if l := each.Suggested; l != nil {
			fmt.Fprintf(w, "%g\t%s\t%s\n", l.NearKm, percent(l.PassesRefusedShare), percent(l.FailsTakenShare))
		} else {
			fmt.Fprint(w, "-\ttoo few passes\t-\n")
		}
	}
	for _, each := range append([]*Region{r}, r.Networks...) {
		if each.TCPGapMs != 0 {
			fmt.Fprintf(w, "\n  Of %s passes with a gap, 99%% meet a max_tcp_gap_ms of %d.\n", cmp.Or(each.Network, "all"), each.TCPGapMs)
		}
	}
}

func (l Limit) differs(other Limit) bool {
	return l.PassesRefused != other.PassesRefused || l.FailsTaken != other.FailsTaken
}

func (d *Disagreements) write(w io.Writer, format string, of int) {
	fmt.Fprintf(w, "\n  "+format+"\n", of, d.Count)
	for _, id := range d.Challenges {
		fmt.Fprintf(w, "    %s\n", id)
	}
	if more := d.Count - len(d.Challenges); more > 0 {
		fmt.Fprintf(w, "    and %d more, which --disagreements lists\n", more)
	}
}

// percent never rounds a few to none, or nearly all to all.
func percent(share float64) string {
	switch {
	case share > 0 && share < 0.001:
		return "<0.1%"
	case share > 0.999 && share < 1:
		return ">99.9%"
	}
	return fmt.Sprintf("%.1f%%", 100*share)
}
