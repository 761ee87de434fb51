package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"regioncheck/internal/cli/install"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/keyring"
)

func (a *app) recoverCommand() *cobra.Command {
	var recovery install.Recovery
	var keyFile, coordinator, planFile string
	var losses lossFlags
	command := &cobra.Command{
		Use:   "recover BACKUP DIR --recovery-key FILE --data FOLDER",
		Short: "Make a whole cluster again from a backup and the recovery key",
		Long: `Make a whole cluster again from a backup and the recovery key, however old they are. No node needs
to have survived. DIR, which must be new or empty, gets what init would write: ca.pem, a new admin
key, and new credentials for every node. --data gets the first replica's data, and the others copy it.

The nodes are those of the backup. For new addresses give a plan, as for init: its replicas and
coordinators replace the backup's, and its verifiers are added or replace their namesakes.

The authority is new, so clients need the new ca.pem. Tenants, their API keys, regions, servers and
signing keys are the backup's. What was saved after the backup is lost, but later erasures and changes
are applied again from --erasures and --archive: give every list that you still have, coordinators' too.
If the recovery key was replaced meanwhile, give the new one. With only some replicas' lists, or if the backup
has verdicts that are not known to be committed, it needs --accept-loss, and otherwise exits with 3.`,
		Example: "  regioncheck recover /mnt/backup/ledger cluster --recovery-key recovery.key --data /var/lib/regioncheck-data --plan plan.json",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			release, err := backup.Hold(vfs.Default, args[0])
			if err != nil {
				return err
			}
			defer release()
			if recovery.NewRecoveryKey = coordinator != ""; recovery.NewRecoveryKey {
				recovery.Open, err = coordinatorsOpener(coordinator)
			} else {
				var secret keyring.RecoverySecret
				secret, err = readRecoveryKey(cmd, keyFile)
				recovery.Open = secret.Open
			}
			if err == nil && planFile != "" {
				recovery.Plan = new(install.Plan)
				*recovery.Plan, err = a.readOwnPlan(cmd, planFile)
			}
			if err == nil {
				losses.open = recovery.Open
				recovery.Removals, err = losses.check(cmd, args[0], "", coordinator)
			}
			if err != nil {
				return err
			}
			recovery.Backup, recovery.Archive, recovery.Progress = args[0], losses.archive, restoreProgress(cmd)
			made, err := install.Recover(cmd.Context(), args[1], recovery)
			if err == nil {
				err = giveToOwner(recovery.Data)
			}
			if err != nil {
				return err
			}
			return a.print(cmd, made, func(w io.Writer) {
				fmt.Fprintf(w, "Restored %d verdicts, as of %s. Start %s on %s, and any other replica on an empty folder.%s\n",
					made.Verdicts, made.AsOf.Format(time.RFC3339), made.Replica, recovery.Data, restoredNotes(made.Restored))
				if losses.onlyBackups {
					fmt.Fprintln(w, "No replica's list was given. Before you let clients in, repeat every erasure, revocation and hold since that time.")
				}
				writeInstallation(w, made.Installation)
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&keyFile, "recovery-key", "", "file of the recovery key, or - for standard input")
	flags.StringVar(&coordinator, "credentials", "", "with no recovery key: the credentials folder, expired or not, of a coordinator that is in the backup")
	flags.StringVar(&planFile, "plan", "", "JSON file that describes the new nodes; default: the backup's")
	flags.StringVar(&recovery.Data, "data", "", "the first replica's data folder, which must be empty")
	flags.StringVar(&losses.authorityFile, "archive-ca", "", "`FILE`: the lost cluster's last ca.pem, to verify the archive's list; default: the backup's authority")
	losses.add(command)
	needFlags(command, "data")
	command.MarkFlagsOneRequired("recovery-key", "credentials")
	command.MarkFlagsMutuallyExclusive("recovery-key", "credentials")
	command.MarkFlagsMutuallyExclusive("archive-ca", "credentials")
	return command
}

func coordinatorsOpener(dir string) (func(*keyring.Encrypted) (*keyring.Keys, error), error) {
	id, state, err := credentials.Load(dir)
	if err != nil {
		return nil, err
	}
	if id.Role != identity.Coordinator {
		return nil, fmt.Errorf("%s holds a %s's credentials, and only a coordinator's open the keyring", dir, id.Role)
	}
	return func(e *keyring.Encrypted) (*keyring.Keys, error) { return e.Decrypt(id.Name, state.Secrets) }, nil
}

func restoreProgress(cmd *cobra.Command) backup.Progress {
	report := progress(cmd)
	return func(done, total uint64) { report("read %d of %d entries", done, total) }
}
