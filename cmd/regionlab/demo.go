package main

import (
	"errors"

	"github.com/spf13/cobra"

	"regioncheck/lab/cluster"
	"regioncheck/lab/show/demo"
)

func demoCommand() *cobra.Command {
	var options demo.Options
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Start a small cluster, and show honest provers and cheaters being checked",
		Example: `  regionlab demo
  regionlab demo --stay`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if !(options.Slow >= 1) {
				return errors.New("--slow must be at least 1")
			}
			if options.Program, err = cluster.FindProgram(); err != nil {
				return err
			}
			return demo.Run(cmd.Context(), cmd.OutOrStdout(), options)
		},
	}
	cmd.Flags().BoolVar(&options.Stay, "stay", false, "keep the cluster running, and print commands to try on it")
	cmd.Flags().Float64Var(&options.Slow, "slow", 1, "multiply every delay, for a machine that is too busy to keep time")
	return cmd
}
