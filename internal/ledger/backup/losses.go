package backup

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/store"
)

// Losses are what a restore would give up, beyond what was saved after the backup.
type Losses struct {
	// Unconfirmed counts the verdicts that would be set aside.
	Unconfirmed int
	// Unheard names the replicas whose lists of erasures are not among those given.
	Unheard []string
	// OwnWillDo says that no replica's list is given, and that the backup has all that each had when it was taken.
	OwnWillDo bool
	// Shipped says that the backup is the archive's, and so lacks the ledger's last moments.
	Shipped bool
	// Unchecked are removals that the backup lacks, and that would not be applied because they have no checksum.
	Unchecked []entry.Removal
	// End is the backup's last entry, confirmed or not.
	End entry.Position
}

// Foresee returns the losses of a restore with these lists of erasures, which may be nil. joined are the replicas that those
// know of, and the backup may not. It reads only the backup's log.
func Foresee(ctx context.Context, fs vfs.FS, dir string, lists *store.Note, joined []string) (losses Losses, err error) {
	m, snap, err := readBackup(fs, dir)
	if err != nil {
		return losses, err
	}
	members, founding := snap.Membership, snap.Term(1)
	losses.End = snap.Last()
	var made store.Note
	if made.Removals, err = snap.Removals(); err != nil {
		return losses, err
	}
	unconfirmed, err := m.walkConfirmed(ctx, fs, dir, snap, func(_, _ uint64) {}, func(e *raftpb.Entry) error {
		losses.End = position(e)
		if members = members.After(e); e.GetIndex() == 1 {
			founding = e.GetTerm()
		}
		removals, err := removalsIn(e)
		made.Removals = append(made.Removals, removals...)
		return err
	})
	if err != nil {
		return losses, err
	}
	if len(unconfirmed) > 0 {
		losses.End = position(unconfirmed[len(unconfirmed)-1])
	}
	for _, replica := range members.Replicas {
		joined = append(slices.Clip(joined), replica.Name)
	}
	replicas := slices.Compact(slices.Sorted(slices.Values(joined)))
	losses.Unheard = slices.Clone(replicas)
	if lists != nil {
		if lists.Founding != founding {
			return losses, errAnotherList
		}
		losses.Unheard = slices.DeleteFunc(losses.Unheard, func(name string) bool { return slices.Contains(lists.Replicas, name) })
		losses.Unchecked = made.Lacks(entry.List{Removals: lists.Unchecked}).Removals
	}
	copied, err := ListsIn(fs, dir)
	uncopied := func(name string) bool { return copied == nil || !slices.Contains(copied.Replicas, name) }
	losses.OwnWillDo = len(losses.Unheard) == len(replicas) && (m.Source == FromLeader || m.Source == FromSurvivors && !slices.ContainsFunc(replicas, uncopied))
	losses.Shipped = m.Source == FromArchive
	losses.Unconfirmed = countSaves(unconfirmed)
	return losses, err
}

func countSaves(entries []*raftpb.Entry) (count int) {
	for _, e := range entries {
		command, _ := entry.DecodeCommand(entry.Unconfirmed(e.GetData()))
		for rest := command.Payload; e.GetType() == raftpb.EntryNormal && command.Kind.SetsAside(); {
			p, size, err := command.Kind.NextProposal(rest)
			if err != nil {
				break
			}
			if rest = rest[size:]; !p.IsDummy() {
				count++
			}
		}
	}
	return count
}
