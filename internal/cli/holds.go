package cli

import (
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client"
)

func (a *app) auditHoldsCommand() *cobra.Command {
	var wanted api.NewHold
	add := &cobra.Command{
		Use:     "add --subject NAME",
		Short:   "Keep a subject from being erased, and the tenant's verdicts from expiring",
		Example: `  regioncheck audit holds add --subject alice --label "case 1182"`,
		Args:    cobra.NoArgs,
		RunE: a.connected(func(cmd *cobra.Command, _ []string, service *client.Client) error {
			hold, err := service.Hold(cmd.Context(), wanted)
			if err != nil {
				return err
			}
			return a.say(cmd, hold, "The hold is %s. Until it is removed, none of the tenant's verdicts expires.", hold.ID)
		}),
	}
	add.Flags().StringVar(&wanted.Subject, "subject", "", "the subject's name, as in its checks")
	add.Flags().StringVar(&wanted.Label, "label", "", "what the hold is for; it is kept for ever, so leave the subject's name out")
	needFlags(add, "subject")
	return parent("holds", "Keep verdicts from erasure, with the scope hold", add, a.holdsListCommand(), &cobra.Command{
		Use:     "remove ID",
		Short:   "Remove a hold",
		Example: "  regioncheck audit holds remove 6XKQ2M7HZJ4TDB5RWNAC3FGYLE",
		Args:    cobra.ExactArgs(1),
		RunE: a.connected(func(cmd *cobra.Command, args []string, service *client.Client) error {
			hold, err := service.RemoveHold(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			return a.say(cmd, hold, "The hold %s is removed.", hold.ID)
		}),
	}, &cobra.Command{
		Use:     "least-age DAYS",
		Short:   "Set how old a verdict must be before an erasure covers it",
		Example: "  regioncheck audit holds least-age 1827",
		Args:    cobra.ExactArgs(1),
		RunE: a.connected(func(cmd *cobra.Command, args []string, service *client.Client) error {
			days, err := strconv.ParseUint(args[0], 10, 32)
			if err != nil {
				return usageErrorf("%q is not a number of days", args[0])
			}
			age, err := service.SetLeastAge(cmd.Context(), uint32(days))
			if err != nil {
				return err
			}
			return a.say(cmd, age, "An erasure now covers only verdicts that are at least %d days old.", age.Days)
		}),
	})
}

func (a *app) holdsListCommand() *cobra.Command {
	var subjects []string
	command := &cobra.Command{
		Use:   "list",
		Short: "List the holds, and the least age for erasure",
		Long: `List the holds, and the least age for erasure. The service keeps only a hash of a held subject's name.
To learn whose a hold is, give the names that it may be, and only their holds are listed.`,
		Example: "  regioncheck audit holds list --subject alice --subject bob",
		Args:    cobra.NoArgs,
		RunE: a.connected(func(cmd *cobra.Command, _ []string, service *client.Client) error {
			all, err := service.Holds(cmd.Context())
			if err != nil {
				return err
			}
			type named struct {
				api.Hold
				Subject string `json:"subject,omitzero"`
			}
			var holds []named
			for _, subject := range subjects {
				own, err := service.HoldsOf(cmd.Context(), subject)
				if err != nil {
					return err
				}
				for _, hold := range own.Holds {
					holds = append(holds, named{hold, subject})
				}
			}
			for i := 0; subjects == nil && i < len(all.Holds); i++ {
				holds = append(holds, named{Hold: all.Holds[i]})
			}
			return a.print(cmd, map[string]any{"least_age_days": all.LeastAgeDays, "holds": holds}, func(w io.Writer) {
				fmt.Fprintf(w, "The least age for erasure is %d days.\n\nHOLD\tSINCE\tLABEL\tSUBJECT\n", all.LeastAgeDays)
				for _, hold := range holds {
					fmt.Fprintf(w, "%s\t%s\t%q\t%s\n", hold.ID, timeCell(hold.At), hold.Label, cell(hold.Subject))
				}
				if subjects == nil && holds != nil {
					fmt.Fprintln(w, "\nSubjects' names are not kept. Give --subject NAME to find a subject's hold.")
				}
			})
		}),
	}
	command.Flags().StringArrayVar(&subjects, "subject", nil, "list only the hold of the subject with this `NAME`; it can be repeated")
	return command
}
