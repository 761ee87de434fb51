package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/url"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/cli/webhook"
	"regioncheck/internal/pki/keyfile"
)

func (a *app) fleetNotifyCommand() *cobra.Command {
	var cursorFile, secretFile, label string
	var fromNow bool
	command := &cobra.Command{
		Use:   "notify URL --cursor FILE",
		Short: "Post each change of a server's state to a webhook",
		Long: `Post the changes of the servers' states to a URL as JSON, in order, until stopped.

Each post is signed as Standard Webhooks are, and is repeated until the receiver answers 2xx. The cursor is saved
after that, so a change can arrive twice, with the same id. It logs JSON to standard error.`,
		Example: `  regioncheck fleet notify https://hooks.example.com/servers --cursor notify.cursor --secret-file webhook.secret`,
		Args:    cobra.ExactArgs(1),
		RunE: a.connected(func(cmd *cobra.Command, args []string, service *client.Client) error {
			if to, err := url.Parse(args[0]); err != nil || to.Scheme != "https" && to.Scheme != "http" || to.Host == "" {
				return usageErrorf("the webhook's URL must begin with https:// or http://")
			}
			text, err := readSecret(cmd, secretFile, os.Getenv("REGIONCHECK_WEBHOOK_SECRET"))
			if err != nil {
				return fmt.Errorf("read the secret: %w", err)
			}
			secret, err := webhook.ParseSecret(text)
			if err != nil {
				return usageErrorf("%v: give it with --secret-file", err)
			}
			saved, err := os.ReadFile(cursorFile)
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			cursor := strings.TrimSpace(string(saved))
			if cursor == "" && fromNow {
				cursor = api.ChangesFromNow
			}
			log, flush := serviceLog(cmd, slog.LevelInfo)
			defer flush()
			save := func(cursor string) error { return keyfile.Write(cursorFile, []byte(cursor+"\n")) }
			sender := &webhook.Sender{Read: service.FleetChanges, URL: args[0], Secret: secret, Save: save, Log: log}
			if label != "" {
				sender.Read = func(ctx context.Context, after string) (api.StateChanges, error) {
					return service.FleetChangesOf(ctx, label, after)
				}
			}
			if err := sender.Run(cmd.Context(), cursor); cmd.Context().Err() == nil {
				return err
			}
			return nil
		}),
	}
	flags := command.Flags()
	flags.StringVar(&cursorFile, "cursor", "", "the `FILE` that says how far the changes have been posted; it is made if missing")
	flags.StringVar(&secretFile, "secret-file", "", "file of the secret that signs the posts, in base64 (or $REGIONCHECK_WEBHOOK_SECRET)")
	flags.BoolVar(&fromNow, "from-now", false, "without a saved cursor, skip the changes so far")
	labelFlag(flags, &label, "post only the changes of the servers with this label, and name no other")
	needFlags(command, "cursor")
	return command
}
