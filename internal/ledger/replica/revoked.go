package replica

import (
	"errors"
	"fmt"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/pki/identity"
)

// A node hears of revocations when it checks in with a coordinator. None may be running, as after a restore, so a
// replica also refuses the certificates that its own copy of the catalog revokes.

const readRevokedEvery = time.Second

func (r *Replica) revokes(fingerprint string) bool {
	revoked := r.revoked.Load()
	return revoked != nil && (*revoked)[fingerprint]
}

// unlessRevoked judges a peer once more, since its handshake may have come before the data folder had been read.
func (r *Replica) unlessRevoked(peer identity.Peer, read func() (rpc.Frame, error)) func() (rpc.Frame, error) {
	var judged bool
	return func() (rpc.Frame, error) {
		f, err := read()
		if !judged && r.revoked.Load() != nil {
			if r.revokes(peer.Fingerprint) {
				return rpc.Frame{}, errors.New("its certificate is revoked")
			}
			judged = true
		}
		return f, err
	}
}

// readRevoked first runs before the engine serves anyone.
func (e *engine) readRevoked() error {
	if e.cfg.Revoked == nil {
		return nil
	}
	revoked, err := e.cfg.Revoked(e.store.Scan)
	if err != nil {
		return fmt.Errorf("read the revoked certificates: %w", err)
	}
	e.revoked.Store(&revoked)
	return nil
}

// followRevoked returns why the engine must stop.
func (e *engine) followRevoked() error {
	var readAt uint64
	for sleep.For(e.ctx, readRevokedEvery) == nil {
		rev := e.store.Applied().Rev
		if rev == readAt {
			continue
		}
		if err := e.readRevoked(); err != nil {
			return err
		}
		readAt = rev
	}
	return e.ctx.Err()
}
