package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/archive"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/store"
)

const (
	takeArchivePatience = 30 * time.Second
	// firstBackupPatience allows for packs that could not be archived while the ledger only read there.
	firstBackupPatience = 10 * time.Minute
)

var errArchiveHasMore = &exitError{code: exitNo, message: "nothing was changed. The archive's backup has verdicts or changes that this ledger lacks, and would be deleted. " +
	"Keep a copy with 'regioncheck backup fetch', and then add --accept-loss. If a clone or a rehearsal made them, add --from-clone too"}

func (a *app) takeArchiveCommand() *cobra.Command {
	var address string
	var yes, acceptLoss bool
	var list listFlags
	command := asReplica(&cobra.Command{
		Use:   "take-archive --archive URL",
		Short: "Let a restored or forced ledger write to the archive",
		Long: `Let a restored or forced ledger write to the archive, which it only reads until then. The ledger that had
it can then no longer write there, and this one's erasures and expiries apply to it for good. So never
run this in a rehearsal or a clone. It refuses another cluster's archive. Without --yes, it only says who has the archive.
It succeeds once this ledger's first backup is whole, and exits with 4 if that takes over ten minutes.

If the archive's backup has verdicts or changes that this ledger lacks, it needs --accept-loss, and otherwise exits with 3.
That backup is then deleted, so keep a copy with 'regioncheck backup fetch'. The erasures, revocations and holds in the
archive's list are kept. If part of that list cannot be verified, or may be a clone's, it exits with 3 and says which flag settles that.`,
		Example: "  regioncheck replica take-archive --credentials /var/lib/regioncheck-ledger --archive https://s3.example.com/verdicts --yes",
		Args:    cobra.NoArgs,
	}, func(cmd *cobra.Command, _ []string, _ entry.Replica, replicas *ledger.Client) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), takeArchivePatience)
		defer cancel()
		bucket, held, leader, err := archiveAndClaim(ctx, address, replicas)
		history := leader.History
		if err != nil {
			return err
		} else if !yes {
			holder := "no ledger"
			if held.Turn > 0 {
				holder = fmt.Sprint("a ledger that comes from ", held.History)
			}
			return &exitError{code: exitNo, message: fmt.Sprintf("the archive belongs to %s, and this one comes from %v: add --yes to take it over", holder, history)}
		}
		if !acceptLoss {
			if more, err := backup.ArchiveHasMore(ctx, replicas, leader, bucket); err != nil {
				return err
			} else if more {
				return errArchiveHasMore
			}
		}
		if err := list.rule(ctx, cmd, replicas, leader, bucket); err != nil {
			return err
		}
		if err := backup.TakeArchive(ctx, replicas, leader, bucket); err != nil {
			return err
		} else if err := awaitTakeOver(ctx, replicas); err != nil {
			return err
		}
		if err := awaitFirstBackup(cmd.Context(), replicas, held.Turn); err != nil {
			return err
		}
		return a.say(cmd, map[string]entry.History{"history": history}, "The archive now belongs to this ledger, which comes from %v.\n"+
			"Next, 'regioncheck replica stray-packs' finds what the lost history left there.", history)
	})
	command.Flags().StringVar(&address, "archive", "", "`URL` of the replicas' archive")
	command.Flags().BoolVar(&yes, "yes", false, "confirm it")
	command.Flags().BoolVar(&acceptLoss, "accept-loss", false, "give up what only the archive's backup has")
	list.add(command)
	needFlags(command, "archive")
	return command
}

func (a *app) dropArchiveCommand() *cobra.Command {
	return asReplica(&cobra.Command{
		Use:   "drop-archive",
		Short: "Go on without an archive",
		Long: `Go on without an archive. The ledger remembers that it has one, so that a replica which was started without --archive
fails 'status', and holds up erasures and revocations if it leads. To give the archive up, start every replica without
--archive, and run this. It is refused once the archive has the only copy of any verdict. The bucket is left as it is.`,
		Example: "  regioncheck replica drop-archive --credentials /var/lib/regioncheck-ledger",
		Args:    cobra.NoArgs,
	}, func(cmd *cobra.Command, _ []string, _ entry.Replica, replicas *ledger.Client) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), takeArchivePatience)
		defer cancel()
		if err := replicas.DropArchive(ctx); err != nil {
			return err
		}
		return a.say(cmd, struct{}{}, "The ledger has no archive now, and so no continuous backup. Erasures no longer reach the bucket: delete what it holds.")
	})
}

func (a *app) strayPacksCommand() *cobra.Command {
	var address string
	var remove bool
	command := asReplica(&cobra.Command{
		Use:   "stray-packs --archive URL",
		Short: "List or delete the archive's packs that no replica names",
		Long: `List the archive's packs that no replica names, such as those that a restore or a force lost. Erasures and
expiries apply to them too. They may be the only copy of lost verdicts, or be needed by an earlier backup.
Every replica must be up. The exit code is 3 if any is left, and 4 if --delete must wait until the
replicas have packed all that the ledger had when it last took the archive over.`,
		Example: "  regioncheck replica stray-packs --credentials /var/lib/regioncheck-ledger --archive https://s3.example.com/verdicts",
		Args:    cobra.NoArgs,
	}, func(cmd *cobra.Command, _ []string, _ entry.Replica, replicas *ledger.Client) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), store.WholePackTimeout)
		defer cancel()
		bucket, held, leader, err := archiveAndClaim(ctx, address, replicas)
		if err != nil {
			return err
		} else if held.Turn == 0 || held.History != leader.History {
			return errors.New("the archive does not belong to this ledger: see 'regioncheck replica take-archive'")
		}
		var strays []pack.Info
		if remove {
			strays, err = backup.DeleteStrays(ctx, replicas, bucket, leader)
		} else {
			strays, err = backup.Strays(ctx, replicas, bucket)
		}
		names := []string{}
		for _, info := range strays {
			names = append(names, info.Name())
		}
		switch {
		case errors.Is(err, backup.ErrNotYetPacked):
			return &exitError{code: exitRetryLater, message: err.Error()}
		case err != nil:
			return err
		case remove:
			return a.say(cmd, names, "Stray packs deleted: %d.", len(names))
		}
		return cmp.Or(a.say(cmd, names, "%s", strings.Join(append(names, fmt.Sprintf("Stray packs: %d.", len(names))), "\n")), noUnless(len(names) == 0))
	})
	command.Flags().StringVar(&address, "archive", "", "`URL` of the replicas' archive")
	command.Flags().BoolVar(&remove, "delete", false, "delete them for good, with their earlier versions")
	needFlags(command, "archive")
	return command
}

// archiveAndClaim also returns the ledger's leader. It refuses another cluster's archive.
func archiveAndClaim(ctx context.Context, address string, replicas *ledger.Client) (bucket pack.Archive, held pack.Claim, leader ledger.Member, err error) {
	if bucket, err = archive.New(address); err == nil && bucket == nil {
		err = usageErrorf("--archive needs the replicas' URL")
	}
	if err == nil {
		leader, err = presentLeader(ctx, replicas)
	}
	if err == nil {
		held, err = backup.CheckOwner(ctx, replicas, leader, bucket)
	}
	return bucket, held, leader, err
}

const askEvery = 100 * time.Millisecond

// awaitTakeOver returns once no replica asks for take-archive.
func awaitTakeOver(ctx context.Context, replicas statusSource) error {
	for {
		status, err := replicas.Status(ctx)
		if i := slices.IndexFunc(status.Members, func(m ledger.Member) bool { return strings.Contains(m.ArchiveProblem, store.TakeOver) }); i >= 0 {
			err = fmt.Errorf("the claim is made, but %s does not see it: check that this is its --archive", status.Members[i].Name)
		}
		for _, m := range status.Members {
			if strings.Contains(m.ArchiveProblem, store.ErrUnsettled.Error()) {
				err = &exitError{code: exitNo, message: fmt.Sprintf("the claim is made, but %s says: %s", m.Name, m.ArchiveProblem)}
			}
		}
		if err == nil || sleep.For(ctx, askEvery) != nil {
			return err
		}
	}
}

// awaitFirstBackup returns once the leader has a whole backup under a later turn of the claim than the given one, or keeps none.
// Until then no recovery has this ledger's verdicts, and a restart of all replicas would put that off for half a minute more.
func awaitFirstBackup(ctx context.Context, replicas statusSource, turnBefore uint64) error {
	ctx, cancel := context.WithTimeout(ctx, firstBackupPatience)
	defer cancel()
	backedUp := func(m ledger.Member) bool {
		return m.Leads && !m.BackupUnfinished && (m.BackupTurn == 0 || m.BackupTurn > max(turnBefore, 1))
	}
	for {
		if status, err := replicas.Status(ctx); err == nil && slices.ContainsFunc(status.Members, backedUp) {
			return nil
		}
		if sleep.For(ctx, askEvery) != nil {
			return &exitError{code: exitRetryLater, message: "the archive now belongs to this ledger, but its first backup is not whole yet. " +
				"Do not run this again: 'regioncheck status' says what holds the backup up, and fails until it is whole"}
		}
	}
}

// A statusSource is the part of a ledger's client that presentLeader needs.
type statusSource interface {
	Applied(context.Context) (uint64, error)
	Status(context.Context) (ledger.Status, error)
}

// presentLeader waits for a leader that has applied the log up to the present. The lead can pass to a replica
// that is still applying older entries, and that one would name the history from before a force or a restore.
// It also waits until the leader names its epoch, unless that runs a release which never does.
func presentLeader(ctx context.Context, replicas statusSource) (ledger.Member, error) {
	present, err := replicas.Applied(ctx)
	for ; err == nil; err = sleep.For(ctx, askEvery) {
		status, err := replicas.Status(ctx)
		leader := slices.IndexFunc(status.Members, func(m ledger.Member) bool { return m.Name == status.Leader })
		if err != nil || leader < 0 {
			return ledger.Member{}, errors.Join(errors.New("the ledger has no leader"), err)
		}
		if m := status.Members[leader]; m.Applied >= present && (m.Epoch != 0 || m.Supports < version.V5) {
			return m, nil
		}
	}
	return ledger.Member{}, err
}
