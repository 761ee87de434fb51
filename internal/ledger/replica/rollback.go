package replica

import (
	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
)

// honour returns nil if this ledger may serve a client that has been told of a mark.
func (e *engine) honour(seen entry.Mark) error {
	if e.store.Mark().Index == 0 {
		return elsewhere(consensus.ErrNotLeader) // no reply could be marked until a leader's first command
	}
	var honoured bool
	look := func() (err error) {
		honoured, err = e.store.Honours(seen)
		return err
	}
	if err := e.repairing(look); err != nil || honoured {
		return err
	}
	// This replica may only be behind.
	if err := e.linearize(); err != nil {
		return err
	}
	if err := e.repairing(look); err != nil || honoured {
		return err
	}
	e.post(func() { e.node.Replaced(seen.History()) })
	return rpc.ErrRolledBack
}
