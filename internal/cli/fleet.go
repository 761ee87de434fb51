package cli

import (
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/client/operator"
)

func (a *app) fleetCommand() *cobra.Command {
	return parent("fleet", "Enrol servers, and see where each stands",
		a.fleetEnrolCommand(), a.fleetChangeCommand(), a.fleetRemoveCommand(), a.fleetStatusCommand(), a.fleetReportCommand(), a.fleetStatementCommand(),
		a.fleetNotifyCommand(),
		parent("tokens", "Create, list and revoke agents' join tokens", a.fleetTokenCreateCommand(), a.fleetTokenListCommand(), a.fleetTokenRevokeCommand()),
	)
}

func (a *app) fleetEnrolCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "enrol FILE",
		Aliases: []string{"enroll"},
		Short:   "Add or change the servers in a CSV file, unless any is refused",
		Long: `Add or change the servers in a CSV file, unless any is refused. Servers that it does not list stay,
and so do the settings for which it has no column.

  name,country,site,lat,lon,interval,key
  fra-web-17,DE,Frankfurt,50.1155,8.6842,5m,

The interval is 5m unless given. The key is what 'regioncheck keygen' prints on the server. Left
empty, the server keeps the key that it has, or joins with a token. With - the file is standard input.
A file has up to 100,000 servers. If the result is unknown, it is safe to enrol it again.`,
		Example: "  regioncheck fleet enrol servers.csv",
		Args:    cobra.ExactArgs(1),
		RunE: a.connected(func(cmd *cobra.Command, args []string, service *client.Client) error {
			file, err := readUpTo(cmd, args[0], api.MaxEnrolmentBytes+1)
			if err != nil {
				return err
			}
			if len(file) > api.MaxEnrolmentBytes {
				return fmt.Errorf("%s is over the limit of %d bytes", args[0], api.MaxEnrolmentBytes)
			}
			result, err := service.EnrolCSV(cmd.Context(), file)
			if err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			return a.print(cmd, result, func(w io.Writer) {
				fmt.Fprintf(w, "Added %d, changed %d and left %d as they were.\n", result.Added, result.Changed, result.Unchanged)
				if result.Keyless > 0 {
					fmt.Fprintf(w, "Without a key: %d. Let them join with: regioncheck fleet tokens create --uses %[1]d\n", result.Keyless)
				}
				if len(result.IgnoredColumns) > 0 {
					fmt.Fprintf(w, "Ignored the columns %q.\n", result.IgnoredColumns)
				}
			})
		}),
	}
}

// labelFlag refuses an empty value, which would show one customer everyone's servers.
func labelFlag(flags *pflag.FlagSet, label *string, usage string) {
	flags.Func("label", usage, func(text string) error {
		if *label = text; text == "" {
			return errors.New("leave it out for all servers")
		}
		return nil
	})
}

// placementFlags are what a tenant says of a server.
type placementFlags struct {
	region, site      string
	position          pointFlag
	interval          time.Duration
	addresses, labels []string
}

func (p *placementFlags) add(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&p.region, "country", "", "the promised region, such as DE")
	flags.StringVar(&p.site, "site", "", "the site's name")
	flags.Var(&p.position, "position", "where the site is, to within 25 km")
	flags.DurationVar(&p.interval, "interval", 0, "the longest time between checks, from 5s to 24h")
	flags.StringSliceVar(&p.addresses, "expect-address", nil, "the addresses or prefixes that verifiers may see, for a server behind a NAT with several")
	flags.StringSliceVar(&p.labels, "labels", nil, "the groups that it is in, such as a customer's servers; '' for none")
}

// wholeSeconds rounds away from zero, which would mean that none was given.
func wholeSeconds(d time.Duration) int {
	return int(math.Copysign(math.Ceil(d.Abs().Seconds()), float64(d)))
}

func (a *app) fleetChangeCommand() *cobra.Command {
	var to placementFlags
	var key, data string
	command := &cobra.Command{
		Use:   "change NAME",
		Short: "Change a server's country, site, position, interval, addresses, labels, key or data",
		Long:  "Change a server. With a new country, position or key, or when it begins or ceases to prove data,\nits earlier confirmations no longer count. The evidence against it still does, and statements list the edit.",
		Example: `  regioncheck fleet change fra-web-17 --interval 1m
  regioncheck fleet change fra-web-17 --country FR --site Paris --position 48.85,2.35`,
		Args: cobra.ExactArgs(1),
		RunE: a.connected(func(cmd *cobra.Command, args []string, service *client.Client) error {
			s, err := service.ChangeServer(cmd.Context(), args[0], api.ServerChange{
				Region: to.region, Site: to.site, Position: (*api.Point)(to.position.point), IntervalSeconds: wholeSeconds(to.interval), Key: key, Data: data,
				ExpectAddress: to.addresses, Labels: to.labels,
			})
			if err != nil {
				return err
			}
			return a.say(cmd, s, "%s is promised to %s, at %s (%v,%v), and checked every %v.",
				s.Name, s.Region, s.Site, s.Position.Lat, s.Position.Lon, s.Interval())
		}),
	}
	to.add(command)
	command.Flags().StringVar(&key, "key", "", "the server's new public key, as 'regioncheck keygen' prints it")
	command.Flags().StringVar(&data, "data", "", "the commitment that it must prove, as 'regioncheck data commit' prints it, or "+api.NoData)
	command.MarkFlagsOneRequired("country", "site", "position", "interval", "expect-address", "labels", "key", "data")
	return command
}

func (a *app) fleetRemoveCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "remove NAME...",
		Short:   "Remove servers, unless any is unknown",
		Long:    "Remove servers, unless any is unknown. Their keys stop working. Their verdicts stay, and reports still show them.",
		Example: "  regioncheck fleet remove fra-web-17 fra-web-18",
		Args:    cobra.MinimumNArgs(1),
		RunE: a.connected(func(cmd *cobra.Command, args []string, service *client.Client) error {
			removed, err := service.RemoveServers(cmd.Context(), args)
			if err != nil {
				return err
			}
			return a.say(cmd, removed, "Removed %s.", strings.Join(args, ", "))
		}),
	}
}

func (a *app) fleetTokenCreateCommand() *cobra.Command {
	var at placementFlags
	var wanted api.NewFleetToken
	var life time.Duration
	command := &cobra.Command{
		Use:   "create",
		Short: "Create a join token, and print it once",
		Long: `Create a token with which agents enrol their own keys. It can do nothing else.

With a site, new servers join there. Without one, it admits only servers that are listed already
and have no key. It never replaces a key.`,
		Example: `  regioncheck fleet tokens create --uses 9000 > token
  regioncheck fleet tokens create --country DE --site Frankfurt --position 50.1155,8.6842 --uses 800 --life 2h`,
		Args: cobra.NoArgs,
		RunE: a.connected(func(cmd *cobra.Command, _ []string, service *client.Client) error {
			if wanted.LifeSeconds = wholeSeconds(life); at.position.point != nil {
				wanted.Placement = &api.Placement{
					Region: at.region, Site: at.site, Position: api.Point(*at.position.point), IntervalSeconds: wholeSeconds(at.interval),
					ExpectAddress: at.addresses, Labels: at.labels,
				}
			} else if at.interval != 0 || at.addresses != nil || at.labels != nil {
				return usageErrorf("--interval, --expect-address and --labels are for new servers, so they need --country, --site and --position")
			}
			token, err := service.CreateFleetToken(cmd.Context(), wanted)
			if err != nil {
				return err
			}
			return a.printSecret(cmd, token, token.Secret, "Created join token %s, good until %s. It cannot be shown again.",
				token.ID, timeCell(token.ExpiresAt))
		}),
	}
	at.add(command)
	command.MarkFlagsRequiredTogether("country", "site", "position")
	command.Flags().IntVar(&wanted.Uses, "uses", 1, "how many servers may join")
	command.Flags().DurationVar(&life, "life", api.DefaultFleetTokenLife, "how long it works")
	return command
}

func (a *app) fleetTokenListCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the join tokens that still work, without their secrets",
		Example: "  regioncheck fleet tokens list",
		Args:    cobra.NoArgs,
		RunE: showing(a, (*operator.Client).FleetTokens, func(w io.Writer, tokens []api.FleetToken) {
			fmt.Fprintln(w, "ID\tUSES LEFT\tEXPIRES\tADMITS")
			for _, token := range tokens {
				admits := "listed servers"
				if at := token.Placement; at != nil {
					admits = "servers at " + at.Site + ", " + at.Region
				}
				fmt.Fprintf(w, "%s\t%d\t%s\t%s\n", token.ID, token.UsesLeft, timeCell(token.ExpiresAt), admits)
			}
		}),
	}
}

func (a *app) fleetTokenRevokeCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "revoke ID",
		Short:   "Revoke a join token; servers that have joined stay",
		Example: "  regioncheck fleet tokens revoke 3f9a0c51d2e7",
		Args:    cobra.ExactArgs(1),
		RunE: a.connected(func(cmd *cobra.Command, args []string, service *client.Client) error {
			token, err := service.RevokeFleetToken(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			return a.say(cmd, token, "Revoked join token %s.", token.ID)
		}),
	}
}
