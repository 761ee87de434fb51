package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client/operator"
)

func (a *app) apiKeysCommand() *cobra.Command {
	return parent("api-keys", "Create, list and revoke API keys",
		a.apiKeysCreateCommand(), a.apiKeysListCommand(), a.apiKeysRevokeCommand(), a.apiKeysRecoverCommand())
}

func (a *app) apiKeysCreateCommand() *cobra.Command {
	var wanted api.NewAPIKey
	var scopes []string
	command := &cobra.Command{
		Use:   "create --scope SCOPE",
		Short: "Create an API key, and print it once",
		Long: `Create an API key and print it. Only its hash is stored, so it cannot be shown again.

A key for the tenant that --tenant names can have the scopes:
  check    ask for challenges
  audit    read the tenant's verdicts and the state of its servers
  feed     follow the tenant's verdicts and erasures; alone, it can be held to regions
  regions  upload the tenant's regions
  fleet    enrol and remove the tenant's servers
  erase    erase the tenant's subjects
  hold     keep the tenant's subjects from erasure
  customer alone and with --server-label, read only the servers that have that label
An operator's key names no tenant, and can have:
  monitor  read the cluster's state, and no verdicts
  drain    also drain and undrain verifiers, though never by force
  admin    do everything, for any tenant`,
		Example: `  (umask 077; regioncheck api-keys create --tenant northline --scope check,audit --label backend > northline.key)
  regioncheck api-keys create --tenant northline --scope feed --region US-NJ --expires 2028-01-01
  regioncheck api-keys create --tenant cobalt --scope customer --server-label acme
  regioncheck api-keys create --scope monitor --label dashboard --json`,
		Args: cobra.NoArgs,
		RunE: a.operating(func(cmd *cobra.Command, _ []string, service *operator.Client) error {
			for _, scope := range scopes {
				wanted.Scopes = append(wanted.Scopes, api.Scope(scope))
			}
			key, err := service.CreateAPIKey(cmd.Context(), wanted)
			if err != nil {
				return err
			}
			return a.printSecret(cmd, key, key.Secret, "Created API key %s. It cannot be shown again.", key.ID)
		}),
	}
	command.Flags().StringSliceVar(&scopes, "scope", nil, "what the key may do; repeat it, or separate scopes with commas")
	command.Flags().StringVar(&wanted.Label, "label", "", "what the key is for")
	command.Flags().StringArrayVar(&wanted.Regions, "region", nil, "a region whose verdicts the key may read; repeat it for more; default: all")
	command.Flags().StringVar(&wanted.ServerLabel, "server-label", "", "the label of the servers that a customer's key may read")
	timeFlag(command.Flags(), &wanted.ExpiresAt, "expires", "end the key at this date or time")
	needFlags(command, "scope")
	return command
}

func (a *app) apiKeysListCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the API keys, without their secrets",
		Example: "  regioncheck api-keys list --tenant northline",
		Args:    cobra.NoArgs,
		RunE: showing(a, (*operator.Client).APIKeys, func(w io.Writer, keys []api.APIKey) {
			fmt.Fprintln(w, "ID\tTENANT\tSCOPES\tCREATED\tREVOKED\tEXPIRES\tREGIONS\tLABEL")
			for _, key := range keys {
				var scopes []string
				for _, scope := range key.Scopes {
					scopes = append(scopes, string(scope))
				}
				if key.ServerLabel != "" {
					scopes[0] += ":" + key.ServerLabel
				}
				fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n",
					key.ID, cell(key.Tenant), strings.Join(scopes, ","), timeCell(key.CreatedAt), timeCell(key.RevokedAt),
					timeCell(key.ExpiresAt), cell(strings.Join(key.Regions, ",")), key.Label)
			}
		}),
	}
}

func (a *app) apiKeysRevokeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "revoke ID",
		Short: "Revoke an API key",
		Long: `Revoke an API key. Every coordinator refuses it within five seconds, and normally at once.
A key's id is the first 12 hexadecimal digits of its SHA-256.`,
		Example: "  regioncheck api-keys revoke 3f9a0c51d2e7",
		Args:    cobra.ExactArgs(1),
		RunE: a.operating(func(cmd *cobra.Command, args []string, service *operator.Client) error {
			key, err := service.RevokeAPIKey(cmd.Context(), args[0])
			if err != nil {
				return err
			}
			return a.say(cmd, key, "Revoked API key %s.", key.ID)
		}),
	}
}
