package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client"
)

func (a *app) auditEraseCommand() *cobra.Command {
	var subject string
	var yes bool
	command := &cobra.Command{
		Use:   "erase --subject NAME --yes",
		Short: "Erase a subject from the tenant's verdicts, for good",
		Long: `Erase a subject's name, key, addresses, position and contexts from the tenant's verdicts. Each keeps its
challenge, number, time, region and outcome. Reads change at once, and disks and the archive follow.
Exports and backups that were made before still hold the subject. The API key needs the scope erase.

The name must be exact: look first with 'regioncheck audit --subject NAME'.`,
		Example: "  regioncheck audit erase --subject alice --tenant northline --yes",
		Args:    cobra.NoArgs,
		RunE: a.connected(func(cmd *cobra.Command, _ []string, service *client.Client) error {
			if !yes {
				return usageErrorf("an erasure cannot be undone: add --yes")
			}
			erasure, err := service.Erase(cmd.Context(), subject)
			if err != nil {
				return err
			}
			return a.say(cmd, erasure, "%s\n'regioncheck audit erasure %s' says when the data is gone.", describeErasure(erasure), erasure.ID)
		}),
	}
	command.Flags().StringVar(&subject, "subject", "", "the subject's name, as in its checks")
	command.Flags().BoolVar(&yes, "yes", false, "confirm it")
	needFlags(command, "subject")
	return command
}

func describeErasure(e api.Erasure) string {
	var least string
	if e.AtLeast {
		least = "at least "
	}
	text := fmt.Sprintf("The subject's verdicts up to number %d of %s are redacted: %s%d.", e.UpTo, e.Tenant, least, e.Verdicts)
	if e.Kept > 0 {
		text += fmt.Sprintf(" Those below the least age are kept whole: %s%d.", least, e.Kept)
	}
	return text
}

func (a *app) auditErasureCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "erasure ID",
		Short:   "Say whether an erasure's data is gone",
		Long:    "Say whether an erasure's data has left every replica and the archive. The exit code is 3 if not. The API key needs the scope erase.",
		Example: "  regioncheck audit erasure 6XKQ2M7HZJ4TDB5RWNAC3FGYLE",
		Args:    cobra.ExactArgs(1),
		RunE: a.connected(func(cmd *cobra.Command, args []string, service *client.Client) error {
			state, err := service.Erasure(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			progress := "Not every replica has said that it has purged them. With an archive that takes at least 15 minutes, since an upload can land late."
			if state.Purged {
				progress = "The data is gone."
			}
			return cmp.Or(a.say(cmd, state, "%s %s", describeErasure(state.Erasure), progress), noUnless(state.Purged))
		}),
	}
}
