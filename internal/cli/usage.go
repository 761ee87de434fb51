package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client"
)

func (a *app) tenantsUsageCommand() *cobra.Command {
	var from, to string
	command := &cobra.Command{
		Use:   "usage",
		Short: "Count a tenant's verdicts by day and outcome",
		Long: `Count a tenant's verdicts by day, in UTC, and by outcome. The counts come from the audit log, so no restart
resets them. They include verdicts that have since been erased or have expired. It needs the scope audit.
If some verdicts could not be counted, or wrong clocks dated them, it prints the counts, names those days and fails.`,
		Example: "  regioncheck tenants usage --tenant northline --from 2027-01-01 --to 2027-02-01",
		Args:    cobra.NoArgs,
		RunE: a.connected(func(cmd *cobra.Command, _ []string, service *client.Client) error {
			days, doubt := service.Usage(cmd.Context(), from, to)
			if doubt != nil && len(days) == 0 {
				return doubt
			}
			err := a.print(cmd, days, func(w io.Writer) {
				fmt.Fprintf(w, "DAY\t%s\t%s\t%s\n", api.Confirmed, api.Rejected, api.Inconclusive)
				for _, d := range days {
					fmt.Fprintf(w, "%s\t%d\t%d\t%d\n", d.Day, d.Outcomes[api.Confirmed], d.Outcomes[api.Rejected], d.Outcomes[api.Inconclusive])
				}
			})
			if err != nil {
				return err
			}
			return doubt
		}),
	}
	command.Flags().StringVar(&from, "from", "", "the first `day`, such as 2027-01-01")
	command.Flags().StringVar(&to, "to", "", "the `day` after the last")
	return command
}
