package ledgerbench

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regioncheck/internal/ledger/store"
)

// packed counts the verdicts that have left a replica's log.
func (b *bench) packed(replica string) uint64 {
	snap, err := store.ReadSnapshot(vfs.Default, filepath.Join(b.dir, replica))
	if err != nil {
		return 0
	}
	return snap.Verdicts
}

// printSizes gives those of the first replica.
func (b *bench) printSizes(ctx context.Context) error {
	snap, err := store.ReadSnapshot(vfs.Default, filepath.Join(b.dir, names[0]))
	if err != nil {
		return err
	}
	var packed uint64
	for _, info := range snap.Packs {
		packed += info.Bytes
	}
	status, err := b.clients[0].Status(ctx)
	if err == nil {
		fmt.Printf("  %d verdicts are in %d packs (%d archived), at %d bytes each; %d MB are on a replica's disk\n",
			snap.Verdicts, len(snap.Packs), snap.Archived, packed/max(snap.Verdicts, 1), status.Members[0].DiskBytes/1e6)
	}
	return err
}

// settle waits until no replica has packed or archived anything for a while.
func (b *bench) settle(ctx context.Context) error {
	var last, sum uint64
	changed := time.Now()
	err := await(ctx, func() bool {
		time.Sleep(time.Second)
		status, _ := b.clients[0].Status(ctx)
		last, sum = sum, 0
		for _, m := range status.Members {
			sum += m.Packed + m.DiskBytes>>26
		}
		if sum != last {
			changed = time.Now()
		}
		return time.Since(changed) > 30*time.Second
	})
	return errors.Join(err, b.printSizes(ctx))
}
