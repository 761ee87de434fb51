package pack

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
)

// The put of a slice or a shard that had no answer can land after its pack or segment has been deleted, and to list them all is too slow.
// So what is deleted leaves a tombstone, which stays until no such put can be under way. Earlier releases ignore it.
const (
	tombstonePrefix  = "tombstone-"
	tombstoneVersion = 1
)

// A Tombstone is the name of such an object.
type Tombstone string

// TombstoneFor takes the prefix of a pack's slices, or of a segment's shards.
func TombstoneFor(parts string) Tombstone { return Tombstone(tombstonePrefix + parts) }

// Tombstones lists them.
func Tombstones(ctx context.Context, a Archive) (all []Tombstone, _ error) {
	names, err := a.List(ctx, tombstonePrefix)
	if err != nil {
		return nil, fmt.Errorf("list the archive's tombstones: %w", err)
	}
	for _, name := range names {
		all = append(all, Tombstone(name))
	}
	return all, nil
}

// Put comes before the first deletion.
func (t Tombstone) Put(ctx context.Context, a Archive) error {
	return PutObject(ctx, a, string(t), []byte{tombstoneVersion})
}

// Delete deletes the tombstone itself. It names nobody, so a locked version may stay.
func (t Tombstone) Delete(ctx context.Context, a Archive) error {
	if err := DiscardAll(ctx, a, string(t)); !errors.Is(err, ErrKept) {
		return err
	}
	return nil
}

// DeleteParts deletes every version of any slice or shard that has come since. A segment's id is never used again, but a pack's name can be:
// by a peer that uploads it, or an operator who puts it back. So slices stay if their pack is wanted, or has a head that leads a purge to them.
func (t Tombstone) DeleteParts(ctx context.Context, a Archive, wanted func(*Info) bool) error {
	words := strings.Split(string(t), "-")
	if len(words) != 4 {
		return nil
	}
	kind, id := words[1], words[2]
	if kind == "shard" {
		return DiscardAll(ctx, a, kind+"-"+id+"-")
	}
	sum, err := hex.DecodeString(id)
	if err != nil || len(sum) != len(Info{}.Sum) {
		return nil //nolint:nilerr // it is another program's object
	}
	info := &Info{Sum: [32]byte(sum)}
	if late, err := a.ListVersions(ctx, slicePrefix(info)); err != nil || len(late) == 0 || wanted(info) {
		return err
	}
	if hasHead, err := (Folder{Archive: a}).Archived(ctx, info); err != nil || hasHead {
		return err
	}
	return DiscardAll(ctx, a, slicePrefix(info))
}

// markDiscarded puts a pack's tombstone, unless no slice can be on its way. None is sent before the head is there,
// and whoever has deleted that has put the tombstone.
func (f Folder) markDiscarded(ctx context.Context, info *Info) error {
	if stray := len(info.Spans) == 0 || f.strays; !stray && !f.large(info) {
		return nil
	}
	if there, err := f.Archived(ctx, info); err != nil || !there {
		return err
	}
	return TombstoneFor(slicePrefix(info)).Put(ctx, f.Archive)
}
