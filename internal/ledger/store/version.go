package store

import (
	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/entry"
)

// applyRaise raises the cluster version, and shows it in the catalog. A command that would not raise it does nothing.
func (s *Store) applyRaise(batch *pebble.Batch, next *Applied, payload []byte) error {
	raise, err := entry.DecodeRaise(payload)
	if err != nil || raise.To <= next.Version {
		return err
	}
	if err := raise.To.Check(); err != nil {
		return err
	}
	next.Version = raise.To
	_, err = s.change(batch, next, entry.Txn{Put: []entry.KV{entry.VersionKV(raise.To)}})
	return err
}

// requireVersion makes programs that do not support a cluster version refuse the folder. It must come before the folder holds
// anything of that version, since they would take what they cannot read for damage.
func (s *Store) requireVersion(v version.Cluster) error {
	if v <= s.folderVersion {
		return nil
	}
	s.folderVersion = v
	return s.saveState(s.state)
}

// raisedBy returns the highest version that the entries of some writes name, or 0.
func raisedBy(writes []consensus.Write) (highest version.Cluster) {
	for _, w := range writes {
		for _, e := range w.Entries {
			if e.GetType() == raftpb.EntryNormal {
				highest = max(highest, entry.RaiseIn(e.GetData()).To)
			}
		}
	}
	return highest
}
