package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"regioncheck/api"
	"regioncheck/internal/geo"
)

// needFlags marks flags that must be given.
func needFlags(command *cobra.Command, flags ...string) {
	for _, flag := range flags {
		_ = command.MarkFlagRequired(flag) // fails only for a flag that does not exist
	}
}

// pointFlag is a position given as LAT,LON. Its point is nil until it is set.
type pointFlag struct{ point *geo.Point }

func (f *pointFlag) Type() string { return "LAT,LON" }

func (f *pointFlag) String() string {
	if f.point == nil {
		return ""
	}
	return fmt.Sprintf("%v,%v", f.point.Lat, f.point.Lon)
}

func (f *pointFlag) Set(text string) error {
	point, err := geo.ParsePoint(text)
	f.point = &point
	return err
}

// timeFlag adds a flag that takes a date, which means its first moment in UTC, or a time with its zone.
func timeFlag(flags *pflag.FlagSet, value *time.Time, name, usage string) {
	flags.TimeVar(value, name, time.Time{}, []string{time.DateOnly, time.RFC3339}, usage+", such as 2027-01-31 (UTC) or 2027-01-31T18:00:00-05:00")
	flag := flags.Lookup(name)
	flag.Value = givenTime{flag.Value, value}
}

// givenTime keeps a time that is given apart from the zero time, which stands for no limit.
type givenTime struct {
	pflag.Value
	at *time.Time
}

func (g givenTime) Set(text string) error {
	err := g.Value.Set(text)
	if err == nil && g.at.IsZero() {
		*g.at = g.at.Add(time.Nanosecond)
	}
	return err
}

func addPolicyFlags(command *cobra.Command, policy *api.Policy) {
	flags := command.Flags()
	flags.IntVar(&policy.MinVerifiers, "min-verifiers", 0, "how many reports must count, from 4 to 8, for near too; without it CONFIRMED needs 4")
	flags.BoolVar(&policy.TwoAnchors, "two-anchors", false, "require two verifiers' discs to lie wholly inside the region")
	flags.Func("waive", "go without the `PROTECTION` anchor or survive_liar, so that some cheaters pass; may be repeated", func(names string) error {
		for name := range strings.SplitSeq(names, ",") {
			policy.Waive = append(policy.Waive, api.Waiver(name))
		}
		return api.Policy{Waive: policy.Waive}.Check()
	})
	flags.BoolVar(&policy.SurviveLiar, "survive-liar", false, "require a proof that holds with any one report left out, which is the default")
	flags.BoolVar(&policy.Anchor, "anchor", false, "require one verifier's disc to lie wholly inside the region, which is the default")
}
