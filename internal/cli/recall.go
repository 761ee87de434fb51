package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/client/operator"
	"regioncheck/internal/cli/recall"
)

func (a *app) verifiersVerdictsCommand() *cobra.Command {
	var search recall.Search
	var onlyChanged bool
	command := &cobra.Command{
		Use:   "verdicts NAME",
		Short: "List the verdicts that rested on a verifier",
		Long: `List the verdicts that rested on a verifier, each with the outcome that it would have had without
that verifier or any revoked one. It reads every tenant's log for the period, or only --tenant's, so
give --from if you can. With --json it prints one object a line.`,
		Example: "  regioncheck verifiers verdicts den-2 --from 2027-01-01 --changed",
		Args:    cobra.ExactArgs(1),
		RunE: a.connected(func(cmd *cobra.Command, args []string, service *client.Client) error {
			search.Verifier = args[0]
			tenants, err := a.recallTenants(cmd, service, search.Verifier)
			if err != nil {
				return err
			}
			var rested, changed int
			for _, tenant := range tenants {
				err := a.searchTenant(cmd, tenant, search, func(v recall.Verdict) error {
					if rested++; v.Without != v.Outcome {
						changed++
					} else if onlyChanged {
						return nil
					}
					return a.printLine(cmd, &v, "%s %d %s %s %s %q %s, without it %s",
						v.Tenant, v.Seq, v.Challenge, timeCell(v.SavedAt), v.Region, v.Subject, v.Outcome, v.Without)
				})
				if err != nil {
					return err
				}
			}
			fmt.Fprintf(cmd.ErrOrStderr(), "%d verdicts rested on %s, and %d would differ without it.\n", rested, args[0], changed)
			return nil
		}),
	}
	timeFlag(command.Flags(), &search.From, "from", "start with the verdicts saved at this time")
	timeFlag(command.Flags(), &search.To, "to", "end before this time")
	command.Flags().BoolVar(&onlyChanged, "changed", false, "print only those whose outcome would differ")
	return command
}

// recallTenants returns whose logs to search, once it knows that the verifier's name is no typo.
func (a *app) recallTenants(cmd *cobra.Command, service *client.Client, verifier string) ([]string, error) {
	listings, err := service.Listings(cmd.Context())
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(listings, func(l api.ListingRecord) bool { return l.Verifier == verifier }) {
		return nil, fmt.Errorf("there has been no verifier %q", verifier)
	}
	if tenant := a.tenantName(); tenant != "" {
		return []string{tenant}, nil
	}
	tenants, err := operator.For(service).Tenants(cmd.Context())
	var names []string
	for _, tenant := range tenants {
		names = append(names, tenant.Name)
	}
	return names, err
}

func (a *app) searchTenant(cmd *cobra.Command, tenant string, search recall.Search, found func(recall.Verdict) error) (err error) {
	acting := *a
	acting.tenant = tenant
	if search.Client, err = acting.client(cmd); err != nil {
		return err
	}
	defer search.Client.Close()
	return search.Run(cmd.Context(), found)
}
