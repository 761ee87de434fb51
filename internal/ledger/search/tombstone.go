package search

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"regioncheck/internal/ledger/pack"
)

// A shard's put that had no answer can land after its segment has been deleted, and to list every shard is too slow.
// So a deleted segment leaves a tombstone, which stays until no such put can be under way. Earlier releases ignore it.
const tombstonePrefix = "tombstone-"

// A Tombstone is the name of such an object.
type Tombstone string

// Tombstones lists them.
func Tombstones(ctx context.Context, a pack.Archive) (all []Tombstone, _ error) {
	names, err := a.List(ctx, tombstonePrefix)
	if err != nil {
		return nil, fmt.Errorf("list the search index's tombstones: %w", err)
	}
	for _, name := range names {
		all = append(all, Tombstone(name))
	}
	return all, nil
}

// DeleteShards deletes every version of any shard that its segment has.
func (t Tombstone) DeleteShards(ctx context.Context, a pack.Archive) error {
	deleted := Segment{ID: strings.TrimPrefix(string(t), tombstonePrefix)}
	return pack.DiscardAll(ctx, a, deleted.shardPrefix())
}

// Delete deletes the tombstone itself. It names nobody, so a locked version may stay.
func (t Tombstone) Delete(ctx context.Context, a pack.Archive) error {
	if err := pack.DiscardAll(ctx, a, string(t)); !errors.Is(err, pack.ErrKept) {
		return err
	}
	return nil
}
