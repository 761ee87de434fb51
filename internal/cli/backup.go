package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"regioncheck/internal/cli/install"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/archive"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/replica"
)

var errLeaderless = &exitError{code: exitNo, message: "no leader confirmed the backup's last run, so it may lack verdicts that were returned before then. " +
	"Back up again once this machine reaches a leader or, if the other replicas' disks are lost, with --survivor"}

func (a *app) backupCommand() *cobra.Command {
	var address string
	var survivors, shutOut bool
	command := asReplica(&cobra.Command{
		Use:   "backup FOLDER",
		Short: "Bring a backup of the ledger up to date",
		Long: `Bring a backup of the ledger up to date, while it runs. Only what is new is copied, and a run that
was stopped is taken up again. With the recovery key, it is all that 'regioncheck recover' needs.
Replicas that have an --archive keep a backup there by themselves, and need no such command.

If no leader is in reach, it copies what it can and exits with 3, since the other replicas may have gone on.
If their disks are lost, say so with --survivor.`,
		Example: "  regioncheck backup /mnt/backup/ledger --credentials /var/lib/regioncheck-ledger",
		Args:    cobra.ExactArgs(1),
	}, func(cmd *cobra.Command, args []string, _ entry.Replica, replicas *ledger.Client) error {
		store, err := archive.New(address)
		if err != nil {
			return err
		}
		report, take := progress(cmd), backup.Take
		switch {
		case shutOut:
			take = backup.TakeShutOut
		case survivors:
			take = backup.TakeSurvivors
		}
		taken, err := take(cmd.Context(), replicas, vfs.Default, args[0], store, func(done, total uint64) {
			report("copied %d of %d entries", min(done, total), total)
		})
		if errors.Is(err, backup.ErrShutOut) {
			return fmt.Errorf("%w: start another replica, or add --shut-out to copy that ledger", err)
		} else if err != nil {
			return err
		}
		err = a.print(cmd, taken, func(w io.Writer) {
			fmt.Fprintf(w, "The backup has %d entries. %.1f MB were added, from %s.\n", taken.Entries, float64(taken.AddedBytes)/1e6, taken.From)
			if !taken.Complete {
				fmt.Fprintln(w, "The ledger has no leader, so replicas that are down may hold later verdicts.")
			}
			if taken.Unconfirmed > 0 {
				fmt.Fprintln(w, unconfirmedAdvice(taken.Unconfirmed))
			}
			if taken.Unpurged {
				fmt.Fprintln(w, "It may still hold data of a recent erasure or expiry. Run this again once the replicas have purged that.")
			}
		})
		if err == nil && !taken.Complete && !survivors && !shutOut {
			return errLeaderless
		}
		return err
	})
	command.Flags().StringVar(&address, "archive", "", "`URL` of the replicas' archive, if they have one")
	command.Flags().BoolVar(&survivors, "survivor", false, "succeed with no leader, because the replicas that answer are all that is left")
	command.Flags().BoolVar(&shutOut, "shut-out", false, "copy from replicas that are shut out, if no other answers with data")
	command.AddCommand(a.backupAuditCommand(), a.backupListsCommand(), a.backupCheckCommand(), a.backupFetchCommand())
	return command
}

func (a *app) restoreCommand() *cobra.Command {
	var data string
	var losses lossFlags
	command := asReplica(&cobra.Command{
		Use:   "restore FOLDER",
		Short: "Make a new ledger from a backup",
		Long: `Make a new ledger from a backup, after a majority of the replicas' disks are lost. Stop every replica
first, and name any whose machine is out of reach as --stopped.
Start the one whose credentials are given, and bring the others back with 'regioncheck replica
replace' and empty data folders. Checks get retry-later until two of three, or four of five, have
copied the ledger, so remove any that will not return. If the other nodes are lost too, use
'regioncheck recover'.

What was saved after the backup is lost. Older challenges get no new verdict, and each tenant's
sequence numbers jump, so that none is given twice. Later erasures and changes are applied again, from
this replica's list, those given as --erasures, and the one in --archive. It needs --accept-loss, and
otherwise exits with 3, without every replica's list, if the backup has verdicts that are not known to be
committed, or if this replica or a coordinator may know of entries that the backup lacks.
If the ledger is known to have gone on after the backup, a missing list needs --without-list too.`,
		Example: "  regioncheck restore /mnt/backup/ledger --credentials /var/lib/regioncheck-ledger --data /var/lib/regioncheck-data --erasures l2.json --erasures l3.json",
		Args:    cobra.ExactArgs(1),
	}, func(cmd *cobra.Command, args []string, self entry.Replica, replicas *ledger.Client) error {
		folder := cmd.Flag("credentials").Value.String()
		_, state, err := credentials.Load(folder)
		if err != nil {
			return err
		}
		addrs := map[string]string{self.Name: self.Addr}
		maps.Copy(addrs, state.Cluster.Replicas)
		if err := losses.stopped.check(cmd, replicas, addrs); err != nil {
			return err
		}
		release, err := backup.Hold(vfs.Default, args[0])
		if err != nil {
			return err
		}
		defer release()
		noted, err := losses.check(cmd, args[0], self.Name, folder)
		if err != nil {
			return err
		}
		to := backup.Target{
			FS: vfs.Default, Dir: data, Replica: self, Version: replicas.Version(), Archive: losses.archive,
			Removals: noted, BeforeRemovals: install.CountWatched, Use: losses.fit(cmd.Context(), folder),
		}
		if to.After, err = replica.LastHistory(vfs.Default, folder); err != nil {
			return err
		}
		restored, err := backup.Restore(cmd.Context(), vfs.Default, args[0], to, restoreProgress(cmd))
		if err == nil {
			err = giveToOwner(data)
		}
		if err != nil {
			return err
		}
		restored.MissingPacks = losses.short.MissingPacks
		return a.say(cmd, restored, "Restored %d verdicts, as of %s. Start %s on %s.%s",
			restored.Verdicts, restored.AsOf.Format(time.RFC3339), self.Name, data, learnersAdvice(losses.learners)+restoredNotes(restored))
	})
	command.Flags().StringVar(&data, "data", "", "the replica's data folder, which must be empty")
	losses.add(command)
	losses.without.add(command)
	needFlags(command, "data")
	return command
}
