package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/store"
)

var errNoArchive = errors.New("the replicas have moved verdicts to an archive: give this command their --archive")

// leftToArchive returns the packs that a restore needs, and that the backup does not hold.
func leftToArchive(snap *store.Snapshot, held pack.Folder, removals *pack.Removals) []pack.Info {
	return slices.DeleteFunc(slices.Clone(snap.Packs[:snap.Archived]), func(info pack.Info) bool { return removals.Expired(info.Spans...) || held.Has(&info) })
}

// findArchived makes sure that the archive still has what the backup leaves to it. Replicas that have had different
// windows cut different packs, and those of a replica that was emptied since may have been deleted as strays.
func (t *taker) findArchived(ctx context.Context) error {
	missing, err := t.missingPacks(ctx)
	if len(missing) == 0 || err != nil {
		return err
	}
	return t.fromAny(ctx, func(ctx context.Context) error {
		err := t.takeSnapshot(ctx)
		if err == nil {
			missing, err = t.missingPacks(ctx)
		}
		if len(missing) > 0 {
			return errors.Join(err, fmt.Errorf("%w a whole ledger from %s: the archive lacks %d of the backup's packs, such as %s. "+
				"Unless the replicas report them lost too, begin a new backup in an empty folder", errNotFetched, t.From, len(missing), missing[0].Name()))
		}
		return err
	})
}

func (t *taker) missingPacks(ctx context.Context) ([]pack.Info, error) {
	if t.snapshot.Archived == 0 {
		return nil, nil
	}
	removals, err := t.snapshot.Removals()
	needed := leftToArchive(t.snapshot, packsIn(t.fs, t.dir), pack.NewRemovals(removals))
	if len(needed) == 0 || err != nil {
		return nil, err
	} else if t.archive == nil {
		return nil, errNoArchive
	}
	listed, err := pack.ListArchive(ctx, t.archive)
	if err != nil {
		return nil, err
	}
	return pack.Unnamed(needed, listed), nil
}
