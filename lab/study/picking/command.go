package picking

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/lab/world"
)

// Command is `regionlab picking`.
func Command() *cobra.Command {
	var study Study
	var fleet string
	var maps, down []string
	cmd := &cobra.Command{
		Use:   "picking [REGION...]",
		Short: "Compare what the picked verifiers confirm with what the whole fleet could",
		Long: `Draws honest provers in each of the world's regions, and judges each one with the reports
of the whole fleet and of the picked verifiers alone. It needs no cluster.

"whole fleet" and "confirmed" are shares of all honest checks, and "of fleet" is the second over
the first. "one lost" is the same when one picked verifier's report is missing from both.
With no hint, "at once" is "of fleet" after one look, and "second looks" the share of checks
that take another. "verifiers" and "flight", the time on the wire, count both looks.
The row "servers" weighs each country by its servers.`,
		Example: `  regionlab picking --map fibre,backbone
  regionlab picking US-OH --down 'cmh-*' --noise 200us`,
		RunE: func(cmd *cobra.Command, ids []string) (err error) {
			if err := study.check(); err != nil {
				return err
			}
			if study.Fleet, err = world.Fleet(fleet); err != nil {
				return err
			}
			if len(down) > 0 {
				if study.Down, err = world.Fleet(fleet, down...); err != nil {
					return err
				}
			}
			if len(ids) == 0 {
				ids = world.RegionIDs()
			}
			for _, name := range maps {
				if study.Map, err = world.MapNamed(name); err != nil {
					return err
				}
				results, err := study.RunAll(ids)
				if err != nil {
					return err
				}
				fmt.Fprintf(cmd.OutOrStdout(), "\nMap %s, %d verifiers up, %d provers a region\n",
					name, len(study.Fleet)-len(study.Down), study.Provers)
				if err := writeTable(cmd.OutOrStdout(), results); err != nil {
					return err
				}
			}
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&fleet, "fleet", "first", "first, planned, thousand or a file")
	flags.StringSliceVar(&maps, "map", []string{"fibre", "backbone", "internet", "broadband"}, "the delay maps")
	flags.StringSliceVar(&down, "down", nil, "verifiers that are down, as ids or patterns such as 'cmh-*'")
	flags.Float64Var(&study.Busy, "busy", 0, "how full every verifier is, from 0 to 1")
	flags.IntVar(&study.Provers, "provers", 2000, "provers for each region")
	flags.Uint64Var(&study.Seed, "seed", 1, "the seed of the provers and their links")
	flags.DurationVar(&study.Noise, "noise", 50*time.Microsecond, "added to every round trip")
	flags.DurationVar(&study.NoiseSpread, "noise-spread", 0, "the most that is added to each round trip besides, at random")
	flags.BoolVar(&study.CallSpares, "call-spares", false, "call every picked verifier at once, as older provers do")
	flags.IntVar(&study.Policy.MinVerifiers, "min-verifiers", api.MinVerifiers, "policy: how many reports must count")
	flags.BoolVar(&study.Policy.TwoAnchors, "two-anchors", false, "policy: two discs wholly inside the region")
	flags.Func("waive", "policy: go without these `PROTECTIONS`, of anchor and survive_liar", func(names string) error {
		for name := range strings.SplitSeq(names, ",") {
			study.Policy.Waive = append(study.Policy.Waive, api.Waiver(name))
		}
		return nil
	})
	return cmd
}

func (s *Study) check() error {
	switch {
	case s.Provers < 1:
		return errors.New("--provers must be at least 1")
	case s.Noise < 0 || s.NoiseSpread < 0:
		return errors.New("noise cannot be negative")
	case s.Policy.MinVerifiers < api.MinVerifiers || s.Policy.MinVerifiers > api.MaxVerifiers:
		return fmt.Errorf("--min-verifiers must be from %d to %d", api.MinVerifiers, api.MaxVerifiers)
	}
	return s.Policy.Check()
}
