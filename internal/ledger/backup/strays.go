package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
)

// ErrNotYetPacked puts off the deletion of stray packs.
var ErrNotYetPacked = errors.New("a replica has not yet packed all that the ledger recovered, and may need some of these packs: " +
	"try again later, or a few minutes after the next erasure or expiry")

// Strays returns the packs in the archive that no replica names. After a restore or a force
// they are those of the history that was lost. Only their sums are known.
func Strays(ctx context.Context, client *ledger.Client, archive pack.Archive) ([]pack.Info, error) {
	strays, _, err := findStrays(ctx, client, archive)
	return strays, err
}

// DeleteStrays deletes and returns them, for a ledger of the given history.
func DeleteStrays(ctx context.Context, client *ledger.Client, archive pack.Archive, history entry.History) ([]pack.Info, error) {
	strays, packedTo, err := findStrays(ctx, client, archive)
	// Entries of an earlier history make the same packs again, and a replica gives up its file for an object that it finds there.
	if len(strays) > 0 && slices.ContainsFunc(packedTo, func(h entry.History) bool { return h != history }) {
		return nil, ErrNotYetPacked
	}
	for i := 0; i < len(strays) && err == nil; i++ {
		err = pack.Folder{Archive: archive}.Discard(ctx, &strays[i])
	}
	return strays, err
}

// findStrays also returns the history of each replica's last packed entry.
func findStrays(ctx context.Context, client *ledger.Client, archive pack.Archive) (strays []pack.Info, packedTo []entry.History, err error) {
	// A replica names a pack before it archives it, so the archive is listed first.
	if strays, err = pack.ListVersions(ctx, archive); err != nil {
		return nil, nil, err
	}
	status, err := client.Status(ctx)
	if err != nil {
		return nil, nil, err
	}
	for _, m := range status.Members {
		if !m.Up || m.Problem != "" {
			return nil, nil, fmt.Errorf("the replica %s is down or failing, and may need packs that the others do not", m.Name)
		}
		snap, err := snapshotOf(ctx, client, m)
		if err != nil {
			return nil, nil, err
		}
		strays, packedTo = pack.Unnamed(strays, snap.Packs), append(packedTo, snap.History)
	}
	return strays, packedTo, nil
}
