package replica

import (
	"errors"
	"fmt"
	"time"

	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/ledger/upkeep"
)

// errInstalled ends an engine that has been given a snapshot.
var errInstalled = errors.New("reading the leader's snapshot")

// chunk serves the snapshot and the packs. Both are final, so any replica may.
func (e *engine) chunk(_ *call, request []byte) ([]byte, error) {
	name, offset, err := rpc.DecodeChunk(request)
	if err != nil {
		return nil, entry.ErrInvalid
	}
	chunk, err := store.SourceAt(e.cfg.FS, e.cfg.Dir)(name, offset)
	if err != nil {
		return nil, err
	}
	// Whoever only looks at the snapshot, or asks for what is not here, leaves time for packing.
	if name != store.SnapshotFile || time.Since(*e.servedAt.Load()) > 2*upkeep.ServingPause {
		e.servedAt.Store(new(time.Now()))
	}
	return chunk, nil
}

// install belongs to the writer, whose last act it is.
func (e *engine) install(install *consensus.Install) error {
	snap, _ := install.Snapshot.(*store.Snapshot)
	if err := e.store.Install(snap); err != nil {
		return fmt.Errorf("write the leader's snapshot: %w", err)
	}
	e.cfg.Log.Info("took the leader's snapshot", "entries", snap.Index, "packs", len(snap.Packs), "archived", snap.Archived)
	e.resume = install
	return errInstalled
}
