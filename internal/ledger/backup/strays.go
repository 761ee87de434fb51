package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/store"
)

// ErrNotYetPacked puts off the deletion of stray packs.
var ErrNotYetPacked = errors.New("a replica has not yet packed all that the ledger had when it took the archive over, and may need some of these packs: " +
	"try again later, or a few minutes after the next erasure or expiry")

// Strays returns the packs in the archive that no replica names. After a restore or a force
// they are those of the history that was lost. Only their sums are known.
func Strays(ctx context.Context, client *ledger.Client, archive pack.Archive) ([]pack.Info, error) {
	strays, _, err := findStrays(ctx, client, archive)
	return strays, err
}

// DeleteStrays deletes and returns them, for the leader's ledger.
func DeleteStrays(ctx context.Context, client *ledger.Client, archive pack.Archive, leader ledger.Member) ([]pack.Info, error) {
	strays, packedTo, err := findStrays(ctx, client, archive)
	if err != nil || len(strays) == 0 {
		return nil, err
	}
	claim, err := pack.ReadClaim(ctx, archive)
	if err != nil {
		return nil, err
	}
	taker, err := pack.TakerOf(ctx, archive, claim.Turn)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(packedTo, func(packed store.Applied) bool { return mayPackAgain(packed, leader, taker) }) {
		return nil, ErrNotYetPacked
	}
	for i := 0; i < len(strays) && err == nil; i++ {
		err = pack.Folder{Archive: archive}.Discard(ctx, &strays[i])
	}
	return strays, err
}

// mayPackAgain reports whether a replica has yet to pack entries that the ledger shares with a log which it has given up. Those
// make the same packs again, and a replica gives up its file for an object that it finds in the archive.
//
// The two logs parted before the archive was taken over. Where nothing says when that was, as after a recovery, they parted before
// the present epoch, since every rollback, force and restore begins one.
func mayPackAgain(packed store.Applied, leader ledger.Member, taker pack.Taker) bool {
	switch {
	case packed.History != leader.History:
		return true
	case taker.Mark.Index != 0:
		return packed.Index < taker.Mark.Index
	}
	return leader.Epoch == 0 || packed.Epoch != leader.Epoch
}

// findStrays also returns the state after each replica's last packed entry.
func findStrays(ctx context.Context, client *ledger.Client, archive pack.Archive) (strays []pack.Info, packedTo []store.Applied, err error) {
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
		strays, packedTo = pack.Unnamed(strays, snap.Packs), append(packedTo, snap.Applied)
	}
	return strays, packedTo, nil
}
