package main

import (
	"cmp"
	"errors"
	"fmt"
	"os/exec"
	"slices"

	"github.com/spf13/cobra"

	"regioncheck/lab/cluster"
	"regioncheck/lab/cluster/faults"
	"regioncheck/lab/run"
	"regioncheck/lab/run/report"
	"regioncheck/lab/run/scenario"
)

func runCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "run SCENARIO --out DIR",
		Short: "Play a scenario on this machine, and check the promises",
		Long: `Start every node as its own process, play a scenario, stop the nodes, check the
four promises, write the results and print a summary.

SCENARIO is a file, or the name of a built-in one, such as smoke, three-sites,
bad-night, cheaters or failover.`,
		Example: `  regionlab run scenarios/smoke.json --out /tmp/smoke
  regionlab run three-sites --scale 0.3 --profile --out /tmp/peak
  regionlab run disks --random-faults 7 --seconds 300 --out /tmp/random`,
		Args: cobra.ExactArgs(1),
	}
	readPlan, readOptions := planFlags(cmd), hostFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		plan, err := readPlan(args[0])
		if err != nil {
			return err
		}
		options, err := readOptions()
		if err != nil {
			return err
		}
		r, err := run.Alone(cmd.Context(), plan, options)
		return conclude(cmd, r, err)
	}
	return cmd
}

// conclude prints a run's summary, and fails if the run did.
func conclude(cmd *cobra.Command, r *report.Report, err error) error {
	if r == nil {
		return err
	}
	_, printErr := cmd.OutOrStdout().Write(r.Summary())
	if len(r.Broken) > 0 {
		err = errors.Join(errBroken, err)
	}
	return errors.Join(err, printErr)
}

// planFlags adds the flags that say what to play, and returns what reads them.
func planFlags(cmd *cobra.Command) func(scenarioName string) (*run.Plan, error) {
	flags := cmd.Flags()
	scale := flags.Float64("scale", 1, "multiply every rate")
	slow := flags.Float64("slow", 1, "multiply every delay, and divide the cluster's signal speed")
	seconds := flags.Float64("seconds", 0, "play this long instead, without the faults that come later")
	delays := flags.String("map", "", "use this delay map instead: fibre, backbone, internet, broadband, mobile, wired, cable or 5g")
	fleet := flags.String("fleet", "", "use this fleet instead: a built-in one, or a file")
	browsers := flags.Bool("browsers", false, "give every stream of bettors the transport browser")
	returning := flags.Float64("returning", 0, "have this `share` of every stream of browsers return to verifiers that have lately checked them")
	coordinators := flags.Uint("coordinators", 0, "run this many coordinators instead")
	replicas := flags.Uint("replicas", 0, "run this many replicas instead")
	seed := flags.Uint64("random-faults", 0, "draw faults from this `seed` instead")
	return func(name string) (*run.Plan, error) {
		s, err := scenario.Load(name)
		if err != nil {
			return nil, err
		}
		s.Map = cmp.Or(*delays, s.Map)
		s.Fleet = cmp.Or(*fleet, s.Fleet)
		s.Coordinators, s.Replicas = cmp.Or(int(*coordinators), s.Coordinators), cmp.Or(int(*replicas), s.Replicas)
		for i, stream := range s.Load {
			if *browsers && stream.From == scenario.FromPlaces {
				s.Load[i].Transport = scenario.Browser
			}
			if flags.Changed("returning") && s.Load[i].Transport == scenario.Browser {
				s.Load[i].Returning = *returning
			}
		}
		if *returning != 0 && (!(*returning > 0 && *returning <= 1) || !slices.ContainsFunc(s.Load, func(s scenario.Stream) bool { return s.Returning > 0 })) {
			return nil, errors.New("--returning is a share from 0 to 1, and needs --browsers or a scenario with browsers")
		}
		if flags.Changed("seconds") {
			if err := s.SetSeconds(*seconds); err != nil {
				return nil, err
			}
		}
		if flags.Changed("random-faults") {
			s.Faults = faults.Random(s, *seed)
		}
		plan, err := run.NewPlan(s, *scale, *slow)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		return plan, nil
	}
}

// hostFlags adds the flags that say how this machine plays, and returns what reads them.
func hostFlags(cmd *cobra.Command) func() (run.Options, error) {
	var options run.Options
	findProgram := programFlag(cmd)
	flags := cmd.Flags()
	flags.StringVar(&options.Out, "out", "", "`folder` for the results and the logs (required)")
	flags.StringVar(&options.Data, "data", "", "`folder` on the disk that the nodes should use (default: --out)")
	flags.BoolVar(&options.KeepData, "keep-data", false, "leave the nodes' credentials and data behind")
	flags.BoolVar(&options.Profile, "profile", false, "at the peak, take CPU profiles of the lab and of the busiest node of each role")
	flags.BoolVar(&options.Metrics, "metrics", false, "record the coordinators' and replicas' metrics once a second")
	flags.BoolVar(&options.SingleAsks, "single-asks", false, "give each ask its own request, as a tenant that uses no client library does")
	flags.BoolVar(&options.Unbatched, "unbatched", false, "give each submission its own request, as provers that submit for themselves do")
	flags.StringVar(&options.Window, "window", "", "the replicas' window, such as 256MiB; at a peak they pack once the log is eight times this `size`")
	flags.StringVar(&options.Archive, "archive", "", "`URL` of an S3 bucket or prefix for this run alone, with its key in the environment")
	flags.DurationVar(&options.PackEvery, "pack-every", 0, "from the start of the peak, stop the packing for this long, then let it run for as long, and so on")
	flags.DurationVar(&options.Wait, "wait", run.DefaultWait, "how long the cluster has to start, and other hosts to take each step")
	return func() (_ run.Options, err error) {
		if options.Out == "" {
			return options, errors.New("say where the results go, with --out DIR")
		}
		options.Progress = cmd.ErrOrStderr()
		options.Program, err = findProgram()
		return options, err
	}
}

// programFlag adds the flag that chooses the regioncheck to run, and returns what finds it.
func programFlag(cmd *cobra.Command) func() (string, error) {
	program := cmd.Flags().String("program", "", "`path` of the regioncheck to run, such as another release's (default: the one beside regionlab)")
	return func() (string, error) {
		if *program == "" {
			return cluster.FindProgram()
		}
		return exec.LookPath(*program)
	}
}
