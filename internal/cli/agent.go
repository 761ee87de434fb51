package cli

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/agent"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/pki/keyfile"
	"regioncheck/internal/pki/sig"
	"regioncheck/prover"
)

func (a *app) agentCommand() *cobra.Command {
	var name, keyFile, tokenFile string
	var once bool
	command := &cobra.Command{
		Use:   "agent --tenant TENANT --key FILE",
		Short: "Have this server checked on its tenant's interval",
		Long: `Have this server checked on the interval that its tenant has set, until stopped.

It needs no API key and opens no port. It makes the server's key if there is none, and enrols it
with the join token if the service does not know it. It waits out any failure, and logs JSON to
standard error.`,
		Example: `  regioncheck agent --tenant cobalt --key server.key --join-token-file token
  regioncheck agent --tenant cobalt --key server.key --name fra-web-17 --once`,
		Args: cobra.NoArgs,
		RunE: a.connected(func(cmd *cobra.Command, _ []string, service *client.Client) (err error) {
			tenant := a.tenantName()
			if tenant == "" {
				return usageErrorf("name the server's tenant with --tenant or $REGIONCHECK_TENANT")
			}
			if name = cmp.Or(name, os.Getenv("REGIONCHECK_NAME")); name == "" {
				if name, err = os.Hostname(); err != nil {
					return err
				}
			}
			if err := catalog.CheckName("the server's name", name); err != nil {
				return usageErrorf("%v: give one with --name", err)
			}
			token, err := readSecret(cmd, tokenFile, os.Getenv("REGIONCHECK_JOIN_TOKEN"))
			if err != nil {
				return fmt.Errorf("read the join token: %w", err)
			}
			key, err := keyfile.EnsureEd25519(keyFile)
			if err != nil {
				return err
			}
			log, flush := serviceLog(cmd, slog.LevelInfo)
			defer flush()
			running := &agent.Agent{
				Service: service, Tenant: tenant, Name: name, Key: sig.NewSigner(key), JoinToken: token,
				Measure: func(ctx context.Context, c *api.Challenge) ([][]byte, error) {
					return a.measure(ctx, cmd, prover.Prover{KeepAddress: true}, c, key, func(err error) { log.Warn("cannot prove the data", "error", err) })
				},
				Log: log,
			}
			if once {
				verdict, err := running.Check(cmd.Context())
				if err != nil {
					return err
				}
				return a.answer(cmd, service, verdict)
			}
			running.Log.Info("started", "tenant", tenant, "name", name, "key", running.Key.Public().String())
			running.Run(cmd.Context())
			return nil
		}),
	}
	flags := command.Flags()
	flags.StringVar(&name, "name", "", "the server's enrolled name; default: the host's ($REGIONCHECK_NAME)")
	flags.StringVar(&keyFile, "key", "", "file of the server's private key, which is made if it is missing")
	flags.StringVar(&tokenFile, "join-token-file", "", "file that holds a token from 'fleet tokens create' (or $REGIONCHECK_JOIN_TOKEN)")
	flags.BoolVar(&once, "once", false, "make one check and print its verdict; the exit code is 0 only for CONFIRMED")
	a.addDataFlag(command)
	needFlags(command, "key")
	return command
}
