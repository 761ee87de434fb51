package store

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// purge takes the catalog's old keys and values out of the index's files. Only those tables hold names.
// It last did so for the removals up to a revision, or with 0 not since the store was opened.
func (x *index) purge(ctx context.Context, since uint64) (err error) {
	x.compacting.Store(new(time.Now()))
	defer x.compacting.Store(nil)
	for _, table := range []byte{tableChange, tableKey, tableRevision} {
		err = errors.Join(err, x.Compact(ctx, []byte{table}, []byte{table + 1}, false))
	}
	if forgot := since == 0 || x.forgot.Load() > since; err == nil && forgot {
		err = x.renewManifest(ctx)
	}
	return err
}

// renewManifest replaces Pebble's MANIFEST, which has the first and last key of every file since it began. Pebble has no
// call for that. It begins a new one once the old has more edits than there are files, and each flush is an edit.
func (x *index) renewManifest(ctx context.Context) error {
	names, err := x.opts.FS.List(x.opts.path("index"))
	// One that was being begun while the list was made must not be taken for a later one.
	err = errors.Join(err, x.flushAnEdit())
	for before := x.manifests.Load(); err == nil && x.manifests.Load() == before; {
		err = errors.Join(x.flushAnEdit(), context.Cause(ctx))
	}
	for _, name := range names {
		if err == nil && strings.HasPrefix(name, "MANIFEST-") {
			err = x.opts.FS.RemoveAll(x.opts.FS.PathJoin(x.opts.path("index"), name))
		}
	}
	return err
}

func (x *index) flushAnEdit() error {
	return errors.Join(x.Set([]byte{tableFlush}, nil, pebble.NoSync), x.Flush())
}
