package cobalt

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/lab/cluster"
)

// Command returns `regionlab fleet`.
func Command() *cobra.Command {
	var o options
	cmd := &cobra.Command{
		Use:   "fleet",
		Short: "Watch Cobalt's 9,000 servers, 50 of them misplaced, through an outage",
		Long: `Start all 400 verifiers, enrol the world's 9,000 servers from a CSV file, and run an agent for each over the
emulated link, all starting within two seconds. Stop one agent, show the states after two intervals, and then kill
every coordinator for more than two.`,
		Example: `  regionlab fleet
  regionlab fleet --map internet --share 0.1`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if !(o.slow >= 1 && o.share > 0 && o.share <= 1 && o.interval >= api.MinInterval) {
				return errors.New("--slow must be at least 1, --share above 0 and at most 1, and --interval at least 5s")
			}
			if o.program, err = cluster.FindProgram(); err != nil {
				return err
			}
			return run(cmd.Context(), cmd.OutOrStdout(), o)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&o.delays, "map", "fibre", "the servers' links: fibre, backbone or internet")
	flags.DurationVar(&o.interval, "interval", 20*time.Second, "the servers' interval; a run takes about six")
	flags.Float64Var(&o.share, "share", 1, "the share of each site's servers that is played")
	flags.Float64Var(&o.slow, "slow", 1, "multiply every delay, for a machine that is too busy to keep time")
	flags.BoolVar(&o.stay, "stay", false, "once each server has a verdict, keep the cluster and the agents running, to look at in the console")
	return cmd
}
