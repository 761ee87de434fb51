package store

import (
	"errors"
	"io/fs"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/disklog"
)

// The state file holds a version (1), the cluster, term and vote (8 each), and a checksum (8). The file's version is also
// that of the whole data folder, and a release refuses one that is later than it knows. It is the cluster version plus stateVersionOffset.
const (
	stateFile          = "state"
	stateVersionOffset = 2
)

// State returns what was last written beside the log.
func (s *Store) State() consensus.State { return s.state }

func (s *Store) saveState(state consensus.State) error {
	b := []byte{byte(s.folderVersion + stateVersionOffset)}
	for _, n := range []uint64{state.Cluster, state.Term, state.Vote} {
		b = appendNumber(b, n)
	}
	s.state = state
	return disklog.WriteFile(s.opts.FS, s.path(stateFile), appendNumber(b, uint64(disklog.Checksum(b))))
}

func (s *Store) loadState() error {
	b, err := disklog.ReadFile(s.opts.FS, s.path(stateFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	r := codec.NewReader(b)
	needs := version.Cluster(max(r.Below(256)-stateVersionOffset, int(version.V1)))
	state := consensus.State{Cluster: r.Uint64(), Term: r.Uint64(), Vote: r.Uint64()}
	switch sum := r.Uint64(); {
	case r.Close() != nil || sum != uint64(disklog.Checksum(b[:len(b)-8])):
		s.opts.Log.Error("the state file is damaged; the other replicas will supply it", "file", s.path(stateFile))
	case needs > version.Newest:
		return needs.Check()
	default:
		s.state, s.folderVersion = state, needs
	}
	return nil
}
