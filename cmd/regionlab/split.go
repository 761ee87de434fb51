package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"regioncheck/lab/cluster"
	"regioncheck/lab/run"
)

func splitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "split SCENARIO --hosts FILE --out DIR",
		Short: "Write each host's part of a run on several machines",
		Long: `Write each host's part of a run on several machines, as DIR/HOST.json. Copy each
to its host with both programs, and start it there with "regionlab part". Parts
hold the keys of their hosts' nodes.

Each line of FILE is a host's name or address, its roles, and perhaps the
verifiers that it should get. Other nodes are dealt out in turn. The first host
with the role "load" leads the run, and gets its results.

  lab1   load
  core1  coordinator,replica
  edge1  verifier den-1 cmh-*
  edge2  verifier
  extra  spare

A spare takes the place of the slowest host that has no coordinator or replica,
or of the slowest that it names, if "regionlab gauge" found it faster.`,
		Example: `  regionlab split kickoff --hosts hosts.txt --slow 10 --out parts`,
		Args:    cobra.ExactArgs(1),
	}
	readPlan, findProgram := planFlags(cmd), programFlag(cmd)
	hostsFile := cmd.Flags().String("hosts", "", "`file` that lists the hosts (required)")
	out := cmd.Flags().String("out", "", "`folder` for the parts (required)")
	port := cmd.Flags().Int("port", cluster.DefaultPort, fmt.Sprintf("each host's first port; each node takes %d more", cluster.PortsPerNode))
	realZones := cmd.Flags().Bool("real-zones", false, "add no delay between zones, since the hosts really are that far apart")
	realLinks := cmd.Flags().Bool("real-links", false, "send probes over the links between the hosts, whose delay then counts as distance")
	gauges := cmd.Flags().String("gauges", "", "`file` with the line that \"regionlab gauge\" printed on each host, if some are spares")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *hostsFile == "" || *out == "" {
			return errors.New("both --hosts FILE and --out DIR are needed")
		}
		plan, err := readPlan(args[0])
		if err != nil {
			return err
		}
		plan.RealZones, plan.RealLinks = *realZones, *realLinks
		hosts, err := os.ReadFile(*hostsFile)
		if err != nil {
			return err
		}
		if *gauges != "" {
			text, err := os.ReadFile(*gauges)
			if err != nil {
				return err
			}
			if plan.Gauges, err = run.ParseGauges(string(text)); err != nil {
				return fmt.Errorf("%s: %w", *gauges, err)
			}
		}
		program, err := findProgram()
		if err != nil {
			return err
		}
		if err := run.Split(cmd.Context(), program, plan, string(hosts), *port, *out); err != nil {
			return fmt.Errorf("%s: %w", *hostsFile, err)
		}
		describe(cmd.OutOrStdout(), plan)
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "Wrote %d parts to %s. On each host run: regionlab part HOST.json --out DIR\n%s gets the results.\n",
			len(plan.Hosts), *out, plan.Hosts[0].Name)
		return err
	}
	return cmd
}

// describe says which hosts were left out, and how full the verifiers' will be.
func describe(out io.Writer, plan *run.Plan) {
	for _, line := range plan.LeftOut {
		_, _ = fmt.Fprintf(out, "Left out: %s\n", line)
	}
	var all, most run.Need
	for _, h := range plan.Hosts {
		need := plan.NeedOf(h.Name)
		if all.Cores, all.Lines = all.Cores+need.Cores, all.Lines+need.Lines; need.Cores+need.Lines > most.Cores+most.Lines {
			most = need
		}
	}
	_, _ = fmt.Fprintf(out, "At the peak, verifiers should need %.0f cores and their delay lines %.0f. On the fullest host, %d need %.1f and %.1f.\n",
		all.Cores, all.Lines, most.Verifiers, most.Cores, most.Lines)
}

func gaugeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "gauge HOST",
		Short: "Measure this host before a run on several machines",
		Long: `Work all cores, and print a line with HOST, its speed, and the share of the time
that a virtual machine's host took. Give all hosts' lines to "regionlab split
--gauges", which then puts spares in the place of the slowest.`,
		Example: `  regionlab gauge edge1 >> gauges.txt`,
		Args:    cobra.ExactArgs(1),
	}
	length := cmd.Flags().Duration("for", 10*time.Second, "how long to measure")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		gauge, err := run.TakeGauge(args[0], *length)
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), gauge)
		}
		return err
	}
	return cmd
}

func partCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "part FILE --out DIR",
		Short: "Play this host's part of a run on several machines",
		Long: `Play a part that "regionlab split" wrote. Parts may be started in any order, and
wait for each other. Each keeps its own nodes' logs, and hands what it saw to the
first host, which checks it all as one history and prints the summary.`,
		Example: `  regionlab part parts/edge1.json --out results --data /var/tmp`,
		Args:    cobra.ExactArgs(1),
	}
	readOptions := hostFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		part, err := run.ReadPart(args[0])
		if err != nil {
			return err
		}
		options, err := readOptions()
		if err != nil {
			return err
		}
		if !part.Leads() {
			return part.Follow(cmd.Context(), options)
		}
		r, err := part.Lead(cmd.Context(), options)
		return conclude(cmd, r, err)
	}
	return cmd
}
