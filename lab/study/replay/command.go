package replay

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"

	"regioncheck/internal/geo/judge"
	"regioncheck/internal/geo/region"
)

// Command returns `regionlab replay`.
func Command() *cobra.Command {
	var errorKm, speed float64
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "replay DIR [[CODE=]COUNTRY.geojson...]",
		Short: "Put round trips between real hosts through the survey and the judge",
		Long: `Replay surveys the hosts as a new cluster, and then has each claim every country.
It fails if a host is confirmed in a country where it is not listed, unless the
survey has set that host aside.

DIR holds hosts.csv (id,name,country_iso2,lat,lon) and rtt.csv
(src,dst,min_rtt_ms), in which src timed dst. A country's code is its file's
name, unless it is given.`,
		Example: "  regionlab replay pings lab/world/data/regions/??.geojson FJ=fiji.geojson",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if sane := errorKm >= 0 && errorKm <= 1000 && speed >= 1 && speed <= 300; !sane {
				return errors.New("--error-km goes from 0 to 1000, and --speed from 1 to 300")
			}
			matrix, err := ReadMatrix(args[0], errorKm)
			if err != nil {
				return err
			}
			countries := make([]Country, len(args)-1)
			for i, arg := range args[1:] {
				if countries[i], err = readCountry(arg); err != nil {
					return err
				}
			}
			result := Run(matrix, countries, speed)
			if asJSON {
				err = json.MarshalWrite(cmd.OutOrStdout(), result)
			} else {
				err = result.print(cmd.OutOrStdout())
			}
			if wrong := total(result.Countries).Wrong; len(wrong) > 0 {
				return fmt.Errorf("confirmed where they are not listed: %s", strings.Join(wrong, ", "))
			}
			return err
		},
	}
	cmd.Flags().Float64Var(&errorKm, "error-km", 25, "how far a host may be from its listed position")
	cmd.Flags().Float64Var(&speed, "speed", judge.DefaultSpeed, "the signal speed, in km per ms")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func readCountry(arg string) (Country, error) {
	code, path, named := strings.Cut(arg, "=")
	if !named {
		code, path = strings.TrimSuffix(filepath.Base(arg), filepath.Ext(arg)), arg
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return Country{}, err
	}
	r, err := region.Parse(data, region.Options{})
	if err != nil {
		return Country{}, fmt.Errorf("%s: %w", path, err)
	}
	return Country{code, r}, nil
}

func total(tallies []Tally) (sum Tally) {
	for _, t := range tallies {
		sum.Listed, sum.Confirmed = sum.Listed+t.Listed, sum.Confirmed+t.Confirmed
		for _, host := range t.Wrong {
			sum.Wrong = append(sum.Wrong, host+" in "+t.Country)
		}
		for _, host := range t.Found {
			sum.Found = append(sum.Found, host+" in "+t.Country)
		}
	}
	return sum
}

func (r Result) print(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "%d of %d hosts are active.\n", r.Hosts-len(r.Unused), r.Hosts)
	for _, u := range r.Unused {
		fmt.Fprintf(w, "%s\t%s\t%s\n", u.Host, u.Standing, u.Note)
	}
	if len(r.Countries) == 0 {
		return w.Flush()
	}
	fmt.Fprintln(w, "\nCountry\tListed\tConfirmed\tWrongly confirmed")
	for _, t := range r.Countries {
		fmt.Fprintf(w, "%s\t%d\t%d\t%d\n", t.Country, t.Listed, t.Confirmed, len(t.Wrong))
	}
	with, without := total(r.Countries), total(r.WithoutSurvey)
	fmt.Fprintf(w, "All\t%d\t%d\t%d\n", with.Listed, with.Confirmed, len(with.Wrong))
	fmt.Fprintf(w, "Without the survey\t%d\t%d\t%d\n", without.Listed, without.Confirmed, len(without.Wrong))
	if len(with.Found) > 0 {
		fmt.Fprintf(w, "\nSet aside, and confirmed elsewhere: %s\n", strings.Join(with.Found, ", "))
	}
	return w.Flush()
}
