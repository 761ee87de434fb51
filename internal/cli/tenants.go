package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client/operator"
)

func (a *app) tenantsCommand() *cobra.Command {
	return parent("tenants", "Add, change, close and list tenants, and count their verdicts",
		a.tenantsAddCommand(), a.tenantsSetCommand(), a.tenantsListCommand(), a.tenantsUsageCommand(),
		a.settingClosed(true, &cobra.Command{
			Use: "close NAME", Short: "Refuse a tenant all further challenges", Example: "  regioncheck tenants close northline",
			Long: `Refuse a tenant, and the agents of its servers, all further challenges. Its verdicts stay until their retention ends,
and its API keys can read and erase them until they are revoked.`,
		}),
		a.settingClosed(false, &cobra.Command{Use: "reopen NAME", Short: "Serve a closed tenant again", Example: "  regioncheck tenants reopen northline"}))
}

func (a *app) settingClosed(closed bool, command *cobra.Command) *cobra.Command {
	command.Args = cobra.ExactArgs(1)
	command.RunE = a.operating(func(cmd *cobra.Command, args []string, service *operator.Client) error {
		if err := checkTenantExists(cmd.Context(), service, args[0]); err != nil {
			return err
		}
		tenant, err := service.PutTenant(cmd.Context(), args[0], api.TenantSettings{Closed: &closed})
		if err != nil {
			return err
		}
		return a.print(cmd, tenant, func(w io.Writer) { writeTenants(w, tenant) })
	})
	return command
}

func (a *app) tenantsAddCommand() *cobra.Command {
	command := a.putTenantCommand()
	command.Use, command.Short, command.Example = "add NAME", "Add a tenant", "  regioncheck tenants add northline"
	return command
}

func (a *app) tenantsSetCommand() *cobra.Command {
	command := a.putTenantCommand()
	command.Use, command.Short = "set NAME", "Change a tenant's settings"
	command.Example = "  regioncheck tenants set northline --fresh-seconds 60\n  regioncheck tenants set northline --retention-days 3653"
	return command
}

// checkTenantExists keeps a typo from making a tenant, which cannot be removed.
func checkTenantExists(ctx context.Context, service *operator.Client, name string) error {
	tenants, err := service.Tenants(ctx)
	if err == nil && !slices.ContainsFunc(tenants, func(t api.Tenant) bool { return t.Name == name }) {
		return api.Refuse(api.CodeNotFound, "there is no tenant %.80q: 'regioncheck tenants list' shows those that there are", name)
	}
	return err
}

func (a *app) putTenantCommand() *cobra.Command {
	var settings api.TenantSettings
	var days uint32
	command := &cobra.Command{
		Args: cobra.ExactArgs(1),
		RunE: a.operating(func(cmd *cobra.Command, args []string, service *operator.Client) error {
			if cmd.Name() == "set" {
				if err := checkTenantExists(cmd.Context(), service, args[0]); err != nil {
					return err
				}
			}
			if cmd.Flags().Changed("retention-days") {
				settings.RetentionDays = &days
			}
			settings.Countries = countryCodes(settings.Countries)
			tenant, err := service.PutTenant(cmd.Context(), args[0], settings)
			if err != nil {
				return err
			}
			return a.print(cmd, tenant, func(w io.Writer) {
				if writeTenants(w, tenant); days != 0 {
					fmt.Fprintf(w, "\nVerdicts over %d days old are deleted for good. A new period takes effect after 24 hours.\n", days)
				}
			})
		}),
	}
	command.Flags().Uint32Var(&settings.FreshSeconds, "fresh-seconds", 0, "how long its verdicts are fresh; 300 for a new tenant")
	command.Flags().Float64Var(&settings.SubjectRate, "subject-rate", 0, "challenges a second for one subject at one coordinator; 200 for a new tenant")
	command.Flags().StringSliceVar(&settings.Countries, "countries", nil, "let only verifiers in these countries, such as DE,AT, time its provers; \"all\" lifts that")
	command.Flags().Uint32Var(&days, "retention-days", 0, "delete its verdicts after so many days; 0, as for a new tenant, keeps them for ever")
	return command
}

// countryCodes returns what --countries means to the API.
func countryCodes(typed []string) (codes []string) {
	for _, code := range typed {
		codes = append(codes, strings.ToUpper(strings.TrimSpace(code)))
	}
	if slices.Equal(codes, []string{"ALL"}) {
		return []string{}
	}
	return codes
}

func (a *app) tenantsListCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the tenants",
		Example: "  regioncheck tenants list --json",
		Args:    cobra.NoArgs,
		RunE:    showing(a, (*operator.Client).Tenants, func(w io.Writer, tenants []api.Tenant) { writeTenants(w, tenants...) }),
	}
}

func writeTenants(w io.Writer, tenants ...api.Tenant) {
	fmt.Fprintln(w, "TENANT\tFRESH FOR\tSUBJECT RATE\tADDED\tKEPT FOR\tCOUNTRIES")
	for _, t := range tenants {
		if t.Closed != nil {
			t.Name += " (closed)"
		}
		kept := "ever"
		if t.RetentionDays != nil {
			kept = fmt.Sprint(*t.RetentionDays, " days")
		}
		fmt.Fprintf(w, "%s\t%d s\t%v/s\t%s\t%s\t%s\n", t.Name, t.FreshSeconds, t.SubjectRate, timeCell(t.CreatedAt), kept, cmp.Or(strings.Join(t.Countries, ","), "all"))
	}
}
