package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/client/operator"
	"regioncheck/internal/base/glob"
	"regioncheck/internal/cli/recall"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/places"
)

func (a *app) verifiersVerdictsCommand() *cobra.Command {
	var search recall.Search
	var onlyChanged bool
	var planFile string
	command := &cobra.Command{
		Use:   "verdicts (NAME... | --plan FILE)",
		Short: "List the verdicts that rested on some verifiers",
		Long: `List the verdicts that rested on verifiers, named or matched by a pattern, each with the outcome and decision that it would
have had without all of them and any revoked one. With --off-km their reports are kept, and their discs widened.
It reads every tenant's log for the period, or only --tenant's, so give --from if you can. With --json it
prints one object a line.`,
		Example: `  regioncheck verifiers verdicts den-2 --from 2027-01-01 --changed
  regioncheck verifiers verdicts --plan plan.csv --off-km 5 --changed`,
		Args: cobra.ArbitraryArgs,
		PreRunE: func(_ *cobra.Command, args []string) error {
			if (len(args) == 0) == (planFile == "") {
				return usageErrorf("give the names of verifiers, or else --plan")
			} else if !(search.OffKm >= 0 && search.OffKm <= geo.HalfTurnKm) {
				return usageErrorf("--off-km must be a distance, such as 5")
			}
			return nil
		},
		RunE: a.connected(func(cmd *cobra.Command, args []string, service *client.Client) error {
			doubted, err := doubtedListings(cmd, service, args, planFile)
			if err != nil {
				return err
			}
			var names []string
			search.Doubted = map[string]bool{}
			for _, l := range doubted {
				names, search.Doubted[l.ID] = append(names, l.Verifier), true
			}
			slices.Sort(names)
			doubt := "without it"
			if names = slices.Compact(names); search.OffKm > 0 {
				doubt = fmt.Sprintf("with %v km more error", search.OffKm)
			} else if len(names) > 1 {
				doubt = "without them"
			}
			tenants, err := a.recallTenants(cmd, service)
			if err != nil {
				return err
			}
			var rested, changed int
			for _, tenant := range tenants {
				err := a.searchTenant(cmd, tenant, search, func(v recall.Verdict) error {
					if rested++; v.Changed() {
						changed++
					} else if onlyChanged {
						return nil
					}
					return a.printLine(cmd, &v, "%s %d %s %s %s %q %s, %s %s",
						v.Tenant, v.Seq, v.Challenge, timeCell(v.SavedAt), v.Region, v.Subject, withDecision(v.Outcome, v.Decision), doubt, withDecision(v.Without, v.DecisionWithout))
				})
				if err != nil {
					return err
				}
			}
			fmt.Fprintf(cmd.ErrOrStderr(), "%d verdicts rested on %s, and %d would differ %s.\n", rested, strings.Join(names, ", "), changed, doubt)
			return nil
		}),
	}
	timeFlag(command.Flags(), &search.From, "from", "start with the verdicts saved at this time")
	timeFlag(command.Flags(), &search.To, "to", "end before this time")
	command.Flags().BoolVar(&onlyChanged, "changed", false, "print only those whose outcome or decision would differ")
	command.Flags().StringVar(&planFile, "plan", "", "doubt every verifier that is, or was, listed exactly where this plan's `FILE` has it")
	command.Flags().Float64Var(&search.OffKm, "off-km", 0, "judge again as if each machine could be this much farther from its listed position")
	return command
}

func withDecision(outcome api.Outcome, decision api.Decision) string {
	if decision == "" {
		return string(outcome)
	}
	return fmt.Sprintf("%s (%s)", outcome, decision)
}

// doubtedListings returns every listing, past or present, that the patterns name or that was copied from the plan.
func doubtedListings(cmd *cobra.Command, service *client.Client, patterns []string, planFile string) ([]api.ListingRecord, error) {
	listings, err := service.Listings(cmd.Context())
	if err != nil {
		return nil, err
	}
	if planFile == "" {
		named, idle := glob.Select(listings, func(l api.ListingRecord) string { return l.Verifier }, patterns...)
		if len(idle) > 0 {
			return nil, fmt.Errorf("there has been no verifier %q", idle[0])
		}
		return named, nil
	}
	planned, err := readFleet(cmd, planFile, 0)
	if err != nil {
		return nil, err
	}
	listings = slices.DeleteFunc(listings, func(l api.ListingRecord) bool {
		return !slices.ContainsFunc(planned, func(v places.Verifier) bool { return v.ID == l.Verifier && v.Position == geo.Point(l.Position) })
	})
	if len(listings) == 0 {
		return nil, fmt.Errorf("no verifier has been listed where %s has it", planFile)
	}
	return listings, nil
}

// recallTenants returns whose logs to search.
func (a *app) recallTenants(cmd *cobra.Command, service *client.Client) ([]string, error) {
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
