package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/base/glob"
	"regioncheck/internal/cli/coverage"
	"regioncheck/internal/geo/places"
	"regioncheck/internal/geo/region"
)

// The slowest link that coverage takes. Nobody is confirmed long before either.
const (
	maxAccess  = time.Second
	maxStretch = 10
)

// shownLosses is how many losses are listed, besides single points of failure.
const shownLosses = 10

// coverageAnswer is what `coverage` prints.
type coverageAnswer struct {
	*coverage.Report
	Picture string `json:"picture"`
}

func (a *app) coverageCommand() *cobra.Command {
	var q coverage.Question
	var access time.Duration
	var file string
	var without []string
	command := &cobra.Command{
		Use:   "coverage REGION",
		Short: "Say and draw where in a region a prover can be confirmed",
		Long: `Say, and draw as SVG, where in a region an honest prover can be confirmed by the verifiers now in
service, which of them are single points of failure, and where one more would help most.

It runs the service's picker and judge for about 3,000 places, each given as the hint, with

  round trip = 2 × distance × stretch / 200 km per ms + access delay

The default link is straight fibre. Shares are of area or, with --people, of people.
Any API key will do. The exit code is 3 if a prover is confirmed nowhere.`,
		Example: `  regioncheck coverage US-CO
  regioncheck coverage DE --access 1.7ms --stretch 2.1 --svg germany.svg
  regioncheck coverage US-OH --people towns.csv --without 'chi-*' --json`,
		Args: cobra.ExactArgs(1),
		RunE: a.connected(func(cmd *cobra.Command, args []string, service *client.Client) error {
			q.Name, q.Link.AccessMs = args[0], float64(access)/float64(time.Millisecond)
			switch n := q.Policy.MinVerifiers; {
			case access < 0 || access > maxAccess:
				return usageErrorf("--access must be from 0 to %v", maxAccess)
			case !(q.Link.Stretch >= 1 && q.Link.Stretch <= maxStretch): // NaN fails too
				return usageErrorf("--stretch must be from 1 to %d", maxStretch)
			case n != 0 && (n < api.MinVerifiers || n > api.MaxVerifiers):
				return usageErrorf("--min-verifiers must be from %d to %d", api.MinVerifiers, api.MaxVerifiers)
			}
			var err error
			if q.Region, err = currentShape(cmd.Context(), service, q.Name); err != nil {
				return err
			}
			if peopleFile(cmd) != "" {
				people, err := readTable(cmd, peopleFile(cmd), places.ReadPeople)
				if err != nil {
					return err
				}
				tellLeftOut(cmd, people, map[string]*region.Region{q.Name: q.Region})
				if q.People = people.In(q.Name, q.Region); len(q.People) == 0 {
					return fmt.Errorf("nobody in %s is in %s", peopleFile(cmd), q.Name)
				}
			}
			if q.InService, err = service.InService(cmd.Context()); err != nil {
				return err
			}
			if q.Verifiers, err = leaveOut(q.Verifiers, without); err != nil {
				return err
			}
			answer := coverageAnswer{coverage.Study(q), cmp.Or(file, q.Name+"-coverage.svg")}
			err = a.printWithPicture(cmd, answer.Picture, answer.Report.Picture(), answer, answer.write)
			return cmp.Or(err, noUnless(answer.Confirmed > 0))
		}),
	}
	flags := command.Flags()
	flags.DurationVar(&access, "access", time.Duration(coverage.Fibre.AccessMs*float64(time.Millisecond)), "delay that the prover's own link adds to a round trip, such as 0.3ms")
	flags.Float64Var(&q.Link.Stretch, "stretch", coverage.Fibre.Stretch, "how much longer routes are than the great circle")
	flags.StringArrayVar(&without, "without", nil, "leave out the verifiers that match this `PATTERN`; may be repeated")
	flags.StringVar(&file, "svg", "", "write the picture to this `FILE`, or with - to standard output; default: REGION-coverage.svg")
	addPolicyFlags(command, &q.Policy)
	return addPeopleFlag(command)
}

func currentShape(ctx context.Context, service *client.Client, name string) (*region.Region, error) {
	stored, err := service.Region(ctx, name)
	if err != nil {
		return nil, err
	}
	return shapeOf(ctx, service, stored)
}

func shapeOf(ctx context.Context, service *client.Client, stored api.Region) (*region.Region, error) {
	shape, err := service.RegionShape(ctx, stored.Versions[len(stored.Versions)-1].Hash)
	if err != nil {
		return nil, err
	}
	return region.Decode(shape.Encoded)
}

func leaveOut(verifiers []api.Listing, patterns []string) ([]api.Listing, error) {
	lost, idle := glob.Select(verifiers, func(v api.Listing) string { return v.Verifier }, patterns...)
	if len(idle) > 0 {
		return nil, fmt.Errorf("no verifier in service matches %.80q", idle[0])
	}
	return slices.DeleteFunc(slices.Clone(verifiers), func(v api.Listing) bool { return slices.Contains(lost, v) }), nil
}

func (c coverageAnswer) write(w io.Writer) {
	fmt.Fprintf(w, "%s\nVerifiers in service: %d. Places tried: %d.\n\n", c.Sentence(), c.Verifiers, c.Cells)
	fmt.Fprintf(w, "confirmed\t%s\n", coverage.Percent(c.Confirmed))
	for _, reason := range c.ByShare() {
		fmt.Fprintf(w, "%s\t%s\n", reason, coverage.Percent(c.Reasons[reason]))
	}
	fmt.Fprint(w, "\nUSUAL LINK\tACCESS\tSTRETCH\tCONFIRMED\n")
	for _, usual := range c.Usual {
		fmt.Fprintf(w, "%s\t%gms\t%g\t%s\n", usual.Name, usual.AccessMs, usual.Stretch, coverage.Percent(usual.Confirmed))
	}
	fmt.Fprint(w, "\nIf one fails:\n")
	for i, loss := range c.Losses {
		if i >= shownLosses && !loss.Fatal {
			fmt.Fprintf(w, "  and %d more, which --json lists\n", len(c.Losses)-i)
			break
		}
		if fmt.Fprintf(w, "  %s\t%s", loss, loss.Effect()); loss.Fatal {
			fmt.Fprint(w, ": a single point of failure")
		}
		fmt.Fprintln(w)
	}
	if len(c.Losses) == 0 {
		fmt.Fprintln(w, " ", c.NoLosses())
	}
	fmt.Fprint(w, "\nWhere one more would help most:\n")
	for _, site := range c.Sites {
		fmt.Fprintf(w, "  %s\t%s\n", site, site.Effect())
	}
	if len(c.Sites) == 0 {
		fmt.Fprintln(w, " ", coverage.NoSites)
	}
}
