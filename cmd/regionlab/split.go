package main

import (
	"errors"
	"fmt"
	"os"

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
  edge2  verifier`,
		Example: `  regionlab split kickoff --hosts hosts.txt --slow 10 --out parts`,
		Args:    cobra.ExactArgs(1),
	}
	readPlan, findProgram := planFlags(cmd), programFlag(cmd)
	hostsFile := cmd.Flags().String("hosts", "", "`file` that lists the hosts (required)")
	out := cmd.Flags().String("out", "", "`folder` for the parts (required)")
	port := cmd.Flags().Int("port", cluster.DefaultPort, fmt.Sprintf("each host's first port; each node takes %d more", cluster.PortsPerNode))
	realZones := cmd.Flags().Bool("real-zones", false, "add no delay between zones, since the hosts really are that far apart")
	realLinks := cmd.Flags().Bool("real-links", false, "send probes over the links between the hosts, whose delay then counts as distance")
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
		program, err := findProgram()
		if err != nil {
			return err
		}
		if err := run.Split(cmd.Context(), program, plan, string(hosts), *port, *out); err != nil {
			return fmt.Errorf("%s: %w", *hostsFile, err)
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "Wrote %d parts to %s. On each host run: regionlab part HOST.json --out DIR\n%s gets the results.\n",
			len(plan.Hosts), *out, plan.Hosts[0].Name)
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
