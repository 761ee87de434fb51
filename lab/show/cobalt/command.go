package cobalt

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/lab/cluster"
)

// Command returns `regionlab fleet`.
func Command() *cobra.Command {
	o := options{verifiers: []string{"*"}}
	cmd := &cobra.Command{
		Use:   "fleet",
		Short: "Watch Cobalt's 9,000 servers through moves, a lying verifier and an outage",
		Long: `Start all 400 verifiers, enrol the world's 9,000 servers from a CSV file, and run an agent for each over the
emulated link. Fifty are misplaced. If the moves are played, one in ten proves its data. Then:

  - Stop one agent, and show the states after three intervals.
  - Have a verifier in Frankfurt lie. Move servers from there, copy keys abroad, withhold reports, and move data away from its keys.
  - Kill every coordinator for more than two intervals.
  - Write a signed statement, and check it offline.
  - Have one process answer as all the servers.

With --stay it leaves out the outage and the last step, unless --play says otherwise, and keeps running.`,
		Example: `  regionlab fleet
  regionlab fleet --stay --share 0.1
  regionlab fleet --map internet --share 0.1`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if !((o.slow == 0 || o.slow >= 1) && o.share > 0 && o.share <= 1 && (o.interval == 0 || o.interval >= api.MinInterval)) {
				return errors.New("--slow must be at least 1, --share above 0 and at most 1, and --interval at least 5s")
			}
			if o.spread < 0 || slices.ContainsFunc(o.play, func(act string) bool { return !slices.Contains(acts, act) }) {
				return fmt.Errorf("--spread must not be negative, and --play takes any of %s", strings.Join(acts, ","))
			}
			if !cmd.Flags().Changed("spread") {
				o.spread = -1
			}
			if o.stay && !cmd.Flags().Changed("play") {
				o.play = []string{"states", "moves", "statement"}
			}
			if o.program, err = cluster.FindProgram(); err != nil {
				return err
			}
			return run(cmd.Context(), cmd.OutOrStdout(), o)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&o.delays, "map", "fibre", "the servers' links: fibre, backbone or internet")
	flags.StringVar(&o.fleet, "fleet", "first", "the verifiers: first or planned")
	flags.DurationVar(&o.interval, "interval", 0, "the servers' interval, by default 20s or as long as the spare cores need; a run takes about sixteen")
	flags.DurationVar(&o.spread, "spread", 0, "start the agents over this time, by default half of the interval")
	flags.StringSliceVar(&o.play, "play", acts, "what to play once every server has a verdict")
	flags.Float64Var(&o.share, "share", 1, "the share of each site's servers that is played")
	flags.Float64Var(&o.slow, "slow", 0, "multiply every delay, by default 4 times if the machine is too busy to keep time")
	flags.BoolVar(&o.stay, "stay", false, "keep the cluster and the agents running, to try the commands and the console on")
	cmd.AddCommand(scaleCommand(), restartCommand())
	return cmd
}
