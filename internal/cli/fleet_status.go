package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client"
)

// shownFlagged is how many flagged servers a status lists unasked.
const shownFlagged = 50

func (a *app) fleetStatusCommand() *cobra.Command {
	var query api.FleetQuery
	command := &cobra.Command{
		Use:   "status",
		Short: "Show each site's servers by state, and those that need attention",
		Long: `Show each site's servers by state, and list those that need attention.

  confirmed    proven inside the promised region within the last two intervals
  outside      REJECTED, and not confirmed since
  unconfirmed  not confirmed, with round trips that its stated site does not explain
  unprovable   not confirmed, through no fault of the server that can be seen
  silent       no verdict for two intervals with no known outage, or none yet

A confirmed server needs attention too if it has a cause: its key answered from two places, it is away from its site, or
it has the address of a distant one.

The exit code is 3 if a server that was asked about needs attention.`,
		Example: `  regioncheck fleet status
  regioncheck fleet status --site Frankfurt
  regioncheck fleet status --flagged --json`,
		Args: cobra.NoArgs,
		RunE: a.connected(func(cmd *cobra.Command, _ []string, service *client.Client) error {
			read := service.FleetStatus
			overview := query == api.FleetQuery{Label: query.Label}
			if overview && !a.json {
				read = overviewFrom(service)
			}
			status, err := read(cmd.Context(), query)
			if err != nil {
				return err
			}
			var flagged []api.ServerStatus
			for _, s := range status.Servers {
				if s.Flagged {
					flagged = append(flagged, s)
				}
			}
			err = a.print(cmd, status, func(w io.Writer) {
				if !overview {
					writeServers(w, status.Servers)
				} else if writeSites(w, &status); len(flagged) > 0 {
					fmt.Fprintf(w, "\nNeeding attention: %d\n", status.Flagged)
					if writeServers(w, flagged[:min(len(flagged), shownFlagged)]); status.Flagged > shownFlagged {
						fmt.Fprintln(w, "--flagged lists them all.")
					}
				}
				for _, o := range status.Outages {
					fmt.Fprintf(w, "The service has been failing to check servers in %s since %s. That is not held against them.\n",
						cmp.Or(o.Region, "every region"), timeCell(o.From))
				}
			})
			return cmp.Or(err, noUnless(len(flagged) == 0))
		}),
	}
	flags := command.Flags()
	labelFlag(flags, &query.Label, "show only the servers with this label")
	flags.StringVar(&query.Site, "site", "", "list this site's servers")
	flags.StringVar((*string)(&query.State), "state", "", "list the servers in this state")
	flags.BoolVar(&query.Flagged, "flagged", false, "list the servers that need attention")
	return command
}

// overviewFrom reads a status with every server, or if they are too many, with only the first that are flagged.
func overviewFrom(service *client.Client) func(context.Context, api.FleetQuery) (api.FleetStatus, error) {
	return func(ctx context.Context, all api.FleetQuery) (api.FleetStatus, error) {
		status, err := service.FleetStatusPage(ctx, all)
		if problem, refused := errors.AsType[*api.Problem](err); refused && problem.Code == api.CodeTooLarge {
			return service.FleetStatusPage(ctx, api.FleetQuery{Label: all.Label, Flagged: true, Limit: shownFlagged})
		}
		return status, err
	}
}

func writeSites(w io.Writer, status *api.FleetStatus) {
	row := func(region, site string, count func(api.ServerState) any) {
		fmt.Fprintf(w, "%s\t%s", region, site)
		for _, state := range api.ServerStates {
			fmt.Fprintf(w, "\t%v", count(state))
		}
		fmt.Fprintln(w)
	}
	row("COUNTRY", "SITE", func(state api.ServerState) any { return strings.ToUpper(string(state)) })
	for _, site := range status.Sites {
		row(site.Region, site.Site, func(state api.ServerState) any { return site.States[state] })
	}
	row("All", "", func(state api.ServerState) any { return status.States[state] })
	ofData := 0
	for _, s := range status.Servers {
		if s.State == api.StateConfirmed && s.Proof() == api.ProofData {
			ofData++
		}
	}
	ofData = max(ofData, status.ProvedData) // Releases up to 0.5.1 do not count them.
	fmt.Fprintf(w, "\nOf the confirmed, %d proved their data, and %d only a key.\n", ofData, status.States[api.StateConfirmed]-ofData)
}

func writeServers(w io.Writer, servers []api.ServerStatus) {
	fmt.Fprintln(w, "SERVER\tCOUNTRY\tSITE\tSTATE\tCAUSE\tCHECKED\tCHALLENGE\tPROOF")
	for _, s := range servers {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n",
			s.Name, s.Region, s.Site, s.State, cell(string(s.Cause)), timeCell(s.CheckedAt), cell(s.Challenge), s.Proof())
	}
}
