package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"

	"regioncheck/internal/base/parallel"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/store"
)

var errNoArchive = errors.New("the replicas have moved verdicts to an archive: give this command their --archive")

// leftToArchive returns the packs that a restore needs, and that the backup does not hold.
func leftToArchive(snap *store.Snapshot, held pack.Folder, removals *pack.Removals) []pack.Info {
	return slices.DeleteFunc(slices.Clone(snap.Packs[:snap.Archived]), func(info pack.Info) bool { return removals.Expired(info.Spans...) || held.Has(&info) })
}

// findArchived looks in the archive for what the backup leaves to it. Replicas that have had different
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
			return errors.Join(err, fmt.Errorf("%w a whole ledger from %s: the archive lacks at least %d of the backup's packs, such as %s. "+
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
	return missingFrom(ctx, t.archive, needed)
}

// missingFrom returns some of the packs that an archive lacks, if it lacks any. A listing takes one request for a thousand.
func missingFrom(ctx context.Context, archive pack.Archive, needed []pack.Info) ([]pack.Info, error) {
	some := sample(needed)
	if missing, err := absentFrom(ctx, archive, some); len(missing) > 0 || err != nil || len(some) == len(needed) {
		return missing, err
	}
	listed, err := pack.ListArchive(ctx, archive)
	if err != nil {
		return nil, err
	}
	return absentFrom(ctx, archive, pack.Unnamed(needed, listed))
}

// absentFrom returns those of the packs that an archive lacks.
func absentFrom(ctx context.Context, archive pack.Archive, packs []pack.Info) ([]pack.Info, error) {
	var mu sync.Mutex
	var missing []pack.Info
	err := parallel.Try(packsAtOnce, packs, func(_ int, info *pack.Info) error {
		if _, _, err := archive.Open(ctx, info.Name()); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		missing = append(missing, *info)
		return nil
	})
	return missing, err
}

// sampled keeps a run's requests from growing with history. Check reads every pack.
const sampled = 128

// sample returns the newest packs, and as many that are spread evenly over the rest from a random start. So
// it has one of any long run, such as a lifecycle rule or a deletion of strays takes.
func sample(packs []pack.Info) (some []pack.Info) {
	older := max(len(packs)-sampled, 0)
	step := max((older+sampled-1)/sampled, 1)
	for i := rand.IntN(step); i < older; i += step {
		some = append(some, packs[i])
	}
	return append(some, packs[older:]...)
}
