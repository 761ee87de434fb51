package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"regioncheck/internal/base/version"
	"regioncheck/internal/cli/install"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/keyring"
)

// recovering is one run of the command recover.
type recovering struct {
	install.Recovery
	keyFile, coordinator, planFile string
	losses                         lossFlags
	// fetchedAll says that the backup is the archive's own, with no gap or damage.
	fetchedAll bool
}

func (a *app) recoverCommand() *cobra.Command {
	var r recovering
	command := &cobra.Command{
		Use:   "recover BACKUP DIR --recovery-key FILE --data FOLDER",
		Short: "Make a whole cluster again from a backup and the recovery key",
		Long: `Make a whole cluster again from a backup and the recovery key, however old they are. No node needs
to have survived. BACKUP is a folder, or the URL of the replicas' archive, whose backup is decrypted in TMPDIR.
DIR, which must be new or empty, gets what init would write: ca.pem, a new admin key, and new
credentials for the nodes. --data gets the first replica's data, and the others copy it. No verdict is
saved until enough of them have done so that each is on a majority of the replicas: two of three, or four of five.

The nodes are those of the backup. For new addresses give a plan, as for init: its replicas and
coordinators replace the backup's, and its verifiers are added or replace their namesakes.

If nothing was stolen, stop every replica and coordinator and add --keep-authority. Only those get new
credentials, and their old ones are revoked. Name any replica whose machine is out of reach as --stopped. Verifiers, agents and clients go on as they are. From a URL, the new ledger
takes the archive over. Without it the authority is new, as a theft or a rehearsal needs: every verifier
gets new credentials, and clients need the new ca.pem.

Tenants, their API keys, regions, servers and signing keys are the backup's. What was saved after the backup
is lost, but later erasures and changes are applied again from --erasures and the archive: give every list
that you still have, coordinators' too. If the recovery key was replaced meanwhile, give the new one.
From a URL, with only some replicas' lists, or if the backup has verdicts that are not known to be committed,
it needs --accept-loss, and otherwise exits with 3.`,
		Example: "  regioncheck recover https://s3.example.com/verdicts cluster --recovery-key recovery.key --data /var/lib/regioncheck-data --keep-authority --accept-loss",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := r.readFlags(a, cmd); err != nil {
				return err
			}
			from := r.fromFolder
			if isArchiveAddress(args[0]) {
				from = r.fromArchive
			}
			made, err := from(cmd, args[0], args[1])
			if err != nil {
				return err
			}
			return a.print(cmd, made, func(w io.Writer) {
				fmt.Fprintf(w, "Restored %d verdicts, as of %s. Start %s on %s, and any other replica on an empty folder.%s\n",
					made.Verdicts, made.AsOf.Format(time.RFC3339), made.Replica, r.Data, restoredNotes(made.Restored))
				if r.losses.onlyBackups {
					fmt.Fprintln(w, "No replica's list was given. Before you let clients in, repeat every erasure, revocation and hold since that time.")
				}
				if r.KeepAuthority {
					fmt.Fprintf(w, "Move each of %s to its machine. Your verifiers, agents and clients keep their credentials.\n", made.Credentials("*"))
					if !r.KeepVersion {
						fmt.Fprintln(w, "Upgrade any verifier that runs an earlier release.")
					}
					fmt.Fprintf(w, "%s has one more admin key.\n", made.AdminKeyFile)
					return
				}
				writeInstallation(w, made.Installation)
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&r.keyFile, "recovery-key", "", "file of the recovery key, or - for standard input")
	flags.StringVar(&r.coordinator, "credentials", "", "with no recovery key: the credentials folder, expired or not, of a coordinator that is in the backup")
	flags.StringVar(&r.planFile, "plan", "", "JSON file that describes the new nodes; default: the backup's")
	flags.StringVar(&r.Data, "data", "", "the first replica's data folder, which must be empty")
	flags.BoolVar(&r.KeepAuthority, "keep-authority", false, "leave verifiers, agents and clients as they are; never after a theft, or in a rehearsal")
	flags.BoolVar(&r.KeepVersion, "mid-upgrade", false, "with --keep-authority and a backup folder: an upgrade is not finished, so keep the backup's cluster version, or use 3 if that is earlier")
	flags.BoolVar(&r.Upgraded, "upgraded", false, "with a backup folder from before an upgrade: that was finished, so verifiers of the earlier release may be shut out")
	command.MarkFlagsMutuallyExclusive("mid-upgrade", "upgraded")
	r.losses.addAuthority(command)
	r.losses.add(command)
	needFlags(command, "data")
	command.MarkFlagsOneRequired("recovery-key", "credentials")
	command.MarkFlagsMutuallyExclusive("recovery-key", "credentials")
	command.MarkFlagsMutuallyExclusive("archive-ca", "credentials")
	return command
}

func (r *recovering) readFlags(a *app, cmd *cobra.Command) (err error) {
	r.NewRecoveryKey = r.coordinator != ""
	if r.NewRecoveryKey {
		r.Open, err = coordinatorsOpener(r.coordinator)
	} else {
		var secret keyring.RecoverySecret
		secret, err = readRecoveryKey(cmd, r.keyFile)
		r.Open = secret.Open
	}
	if err == nil && r.planFile != "" {
		r.Plan = new(install.Plan)
		*r.Plan, err = a.readOwnPlan(cmd, r.planFile)
	}
	r.losses.open = r.Open
	r.Progress = restoreProgress(cmd)
	r.RequireStopped = func(replicas *ledger.Client, addrs map[string]string) error {
		return r.losses.stopped.check(cmd, replicas, addrs)
	}
	return err
}

func (r *recovering) fromArchive(cmd *cobra.Command, address, dir string) (made *install.Recovered, err error) {
	if r.NewRecoveryKey {
		return nil, usageErrorf("a recovery from the archive needs --recovery-key")
	} else if given := r.losses.archiveAddress; given != "" && given != address {
		return nil, usageErrorf("--archive must be the backup's URL, or be left out")
	} else if err := credentials.Vacant(dir); err != nil {
		return nil, err
	}
	r.losses.archiveAddress = address
	defer cmd.SetContext(cmd.Context())
	err = inScratch(cmd.Context(), func(ctx context.Context, scratch string) error {
		cmd.SetContext(ctx)
		folder := filepath.Join(scratch, "fetched")
		fetched, err := r.losses.fetch(cmd, folder)
		if err != nil {
			return err
		}
		fmt.Fprintln(cmd.ErrOrStderr(), describeFetched(fetched))
		r.fetchedAll = len(fetched.Faults) == 0
		r.KeepVersion = r.KeepVersion || r.fetchedAll
		made, err = r.fromFolder(cmd, folder, dir)
		return err
	})
	return made, err
}

func (r *recovering) fromFolder(cmd *cobra.Command, folder, dir string) (*install.Recovered, error) {
	release, err := backup.Hold(vfs.Default, folder)
	if err != nil {
		return nil, err
	}
	defer release()
	if r.Removals, err = r.losses.check(cmd, folder, "", r.coordinator); err != nil {
		return nil, err
	}
	if catalog.FinishedIn(r.losses.inForce) >= version.Newest { // The backup may end before that.
		r.KeepVersion = false
		r.Upgraded = true
	}
	r.Backup, r.Archive = folder, r.losses.archive
	made, err := install.Recover(cmd.Context(), dir, r.Recovery)
	if err != nil {
		return nil, err
	}
	made.MissingPacks = r.losses.short.MissingPacks
	if r.KeepAuthority && r.Archive != nil {
		if err := r.takeArchive(cmd.Context(), made); err != nil { // The cluster is sound all the same.
			fmt.Fprintf(cmd.ErrOrStderr(), "Once the replicas run, use 'regioncheck replica take-archive'. It could not be done now: %v\n", err)
		}
	}
	return made, giveToOwner(r.Data)
}

// takeArchive lets the new ledger's backup replace the archive's, so it refuses unless that has all been used.
func (r *recovering) takeArchive(ctx context.Context, made *install.Recovered) error {
	if !r.fetchedAll || r.losses.short.ArchiveHasMore {
		return errors.New("that can delete the archive's backup, which may have verdicts that this recovery lacks: see 'regioncheck backup fetch' first")
	}
	ctx, cancel := context.WithTimeout(ctx, takeArchivePatience)
	defer cancel()
	return backup.Claim(ctx, r.Archive, r.Removals.Founding, ledger.Member{History: made.History})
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
