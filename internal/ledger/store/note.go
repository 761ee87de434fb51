package store

import (
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/go-json-experiment/json"

	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
)

// NoteFile is where a replica keeps its Note, in its credentials folder.
const NoteFile = "ledger-erasures.json"

const noteVersion = 1

// A Note lists a ledger's removals apart from its data folder, so that a restore of an older backup can apply them again.
type Note struct {
	Version int `json:"version"`
	// Founding is the term of the ledger's first entry, which no restore changes.
	Founding uint64          `json:"founding,string"`
	Removals []entry.Removal `json:"removals"`
}

// ReadNote reads what Write wrote.
func ReadNote(disk vfs.FS, path string) (*Note, error) {
	content, err := disklog.ReadFile(disk, path)
	if err != nil {
		return nil, err
	}
	note := new(Note)
	if err := json.Unmarshal(content, note); err != nil || note.Version != noteVersion {
		return nil, fmt.Errorf("%s is damaged, or is not a list of erasures that this version can read", path)
	}
	return note, nil
}

// Write replaces the note's file.
func (n *Note) Write(disk vfs.FS, path string) error {
	content, err := json.Marshal(n)
	if err != nil {
		return err
	}
	return disklog.WriteFile(disk, path, append(content, '\n'))
}

// Note returns the store's.
func (s *Store) Note() (*Note, error) {
	founding, err := s.Term(1)
	return &Note{Version: noteVersion, Founding: founding, Removals: s.removals.Between(0, math.MaxUint64)}, err
}

// Lacks returns the removals of another note that this one does not have.
func (n *Note) Lacks(other *Note) (lacking []entry.Removal) {
	known := make(map[string]bool, len(n.Removals))
	for i := range n.Removals {
		known[n.Removals[i].Name()] = true
	}
	for _, r := range other.Removals {
		if !known[r.Name()] {
			lacking = append(lacking, r)
		}
	}
	return lacking
}
