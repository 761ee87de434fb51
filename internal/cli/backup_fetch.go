package cli

import (
	"bytes"
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/ledger/archive"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/shipping"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/keyring"
)

var errKeyReplaced = errors.New("this recovery key has been replaced, and a recovery needs the latest")

func (a *app) backupFetchCommand() *cobra.Command {
	var keyFile string
	var from lossFlags
	command := &cobra.Command{
		Use:   "fetch URL FOLDER --recovery-key FILE",
		Short: "Decrypt the backup that the replicas keep in their archive",
		Long: `Decrypt the backup that the replicas keep in their archive into an empty folder, for 'restore', 'backup check' or
'backup audit'. It only reads the archive, and needs no node. It exits with 3 if damage or a gap ends the copy early.
It fails if the recovery key has been replaced.`,
		Example: "  regioncheck backup fetch https://s3.example.com/verdicts fetched --recovery-key recovery.key",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			secret, err := readRecoveryKey(cmd, keyFile)
			if err != nil {
				return err
			}
			from.archiveAddress, from.open = args[0], secret.Open
			fetched, err := from.fetch(cmd, args[1])
			if err != nil {
				return err
			}
			if err := a.say(cmd, fetched, "%s", describeFetched(fetched)); err != nil {
				return err
			}
			if from.keyReplaced {
				return errKeyReplaced
			}
			return noUnless(len(fetched.Faults) == 0)
		},
	}
	command.Flags().StringVar(&keyFile, "recovery-key", "", "file of the recovery key, or - for standard input")
	from.addAuthority(command)
	needFlags(command, "recovery-key")
	return command
}

func isArchiveAddress(backup string) bool {
	return strings.HasPrefix(backup, "https://") || strings.HasPrefix(backup, "http://")
}

func describeFetched(fetched backup.Fetched) string {
	text := fmt.Sprintf("The archive's backup has %d entries, and ends at %s.", fetched.Entries, fetched.AsOf.Format(time.RFC3339))
	if fetched.Unfinished != 0 {
		text += fmt.Sprintf(" A ledger from %v took the archive over and never finished a backup, so what only that one saved is not in it.", fetched.Unfinished)
	}
	if len(fetched.Faults) > 0 {
		text += " Part of it cannot be used:\n  " + strings.Join(fetched.Faults, "\n  ")
	}
	return text
}

// fetch decrypts the archive's backup into a folder. The archive's list has every version of the keyring, and those that the recovery
// key opens give the backup's keys and the authorities. Only coordinators know what to encrypt a keyring to, so no writer of the bucket can forge one.
func (f *lossFlags) fetch(cmd *cobra.Command, dir string) (backup.Fetched, error) {
	bucket, err := archive.New(f.archiveAddress)
	if err != nil {
		return backup.Fetched{}, err
	} else if bucket == nil {
		return backup.Fetched{}, usageErrorf("give the URL of the replicas' archive")
	}
	lists, err := store.UnverifiedChanges(cmd.Context(), bucket)
	if err != nil {
		return backup.Fetched{}, err
	}
	var changes []entry.Lasting
	for _, history := range slices.Sorted(maps.Keys(lists)) {
		changes = append(changes, lists[history]...)
	}
	var trust shipping.Trust
	refusal := shipping.ErrNone
	slices.SortStableFunc(changes, func(a, b entry.Lasting) int { return cmp.Compare(a.After, b.After) })
	inForce := map[string]bool{}
	for _, change := range withoutLeftOut(changes) {
		inForce[change.ID] = true
	}
	for _, change := range changes {
		for _, w := range change.Writes {
			encrypted, ok := enrol.StoredKeyring(entry.KV(w))
			if !ok {
				continue
			}
			var keys *keyring.Keys
			if keys, refusal = f.open(encrypted); refusal == nil {
				f.keyrings = append(f.keyrings, encrypted)
				trust.Secrets = append(trust.Secrets, keys.BackupSecret())
				trust.Secrets = append(trust.Secrets, keys.EarlierBackupSecrets...)
			}
			if inForce[change.ID] {
				f.keyReplaced = refusal != nil
			}
		}
	}
	if len(trust.Secrets) == 0 {
		return backup.Fetched{}, refusal
	}
	trust.Secrets = slices.CompactFunc(slices.SortedFunc(slices.Values(trust.Secrets), bytes.Compare), bytes.Equal)
	// No certificate counts as revoked, since a backup outlasts the replicas that wrote it. A theft revokes the authority.
	if trust.Signers, err = f.signers(new(knownApart), ""); err != nil {
		return backup.Fetched{}, err
	}
	if f.authorityFile == "" {
		if err := f.trustAsOfBackup(cmd, bucket, lists, &trust.Signers); err != nil {
			return backup.Fetched{}, err
		}
	}
	report := progress(cmd)
	fetched, err := backup.Fetch(cmd.Context(), bucket, trust, vfs.Default, dir, func(done, total uint64) { report("fetched %d of %d entries", done, total) })
	if _, unknown := errors.AsType[x509.UnknownAuthorityError](err); unknown { // It is not wrapped, or the advice would be --ca.
		err = errors.New(err.Error() + ". If the cluster has had another authority, as before a recovery, give --archive-ca a file with both ca.pem")
	}
	if errors.Is(err, shipping.ErrMoved) {
		err = &exitError{code: exitRetryLater, message: err.Error()}
	} else if err != nil && f.keyReplaced {
		err = fmt.Errorf("%w. With it, %w", errKeyReplaced, err)
	}
	return fetched, err
}

// trustAsOfBackup adds the authorities that only a later ledger has revoked, which has yet to finish a backup. The one from before it
// is then all that there is. A thief who could forge that one could as well overwrite the list that revokes them: only --archive-ca stops that.
func (f *lossFlags) trustAsOfBackup(cmd *cobra.Command, bucket pack.Archive, lists map[entry.History][]entry.Lasting, signers *identity.Signers) error {
	whole, err := shipping.LastWhole(cmd.Context(), bucket)
	if err != nil {
		return err
	}
	var then knownApart
	for history, changes := range lists {
		if history <= whole {
			then.addKeyrings(changes)
		}
	}
	authorities, _ := then.authorities(f.open) // A recovery key that opens none of those keyrings adds none.
	trusted := len(signers.Authorities)
	for _, authority := range authorities {
		if !slices.ContainsFunc(signers.Authorities, authority.Equal) {
			signers.Authorities = append(signers.Authorities, authority)
		}
	}
	if len(signers.Authorities) > trusted {
		fmt.Fprintln(cmd.ErrOrStderr(), "The backup is from before a later ledger revoked its authority, and is verified with that authority all the same. "+
			"If that was stolen, check that nobody else could write to the archive since.")
	}
	return nil
}
