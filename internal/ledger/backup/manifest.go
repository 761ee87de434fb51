// Package backup copies a running ledger's log to a folder, and makes a new
// ledger from such a copy. A backup is a data folder without its index: a snapshot,
// the packs that are not archived, and a log. A manifest says how far that is whole.
package backup

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/go-json-experiment/json"

	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/store"
)

const (
	manifestFile = "backup.json"
	// A manifest's version is the cluster version plus manifestVersionOffset. Releases before 0.5.0 wrote 1 to 4.
	manifestVersionOffset = 4
	manifestVersion       = int(version.Newest) + manifestVersionOffset
	logDir                = "log"
)

type manifest struct {
	Version int    `json:"version"`
	Cluster uint64 `json:"cluster,string"`
	// Entries is the index of the last entry, whose frame is at Segment and Offset, unless the snapshot is as late.
	Entries uint64 `json:"entries"`
	Segment uint32 `json:"segment"`
	Offset  uint32 `json:"offset"`
	// Purged is the revision up to which erased and expired data has left the folder.
	Purged uint64 `json:"purged,omitzero"`
	// Source is that of the last run that finished.
	Source Source `json:"source,omitzero"`
	// Unheard names the coordinators whose marks might confirm some of the unconfirmed entries. 0.5.1 kept none.
	Unheard []string `json:"unheard,omitempty"`
	// Silent and Lacks are as in a Shortfall. A run that a leader confirms has neither.
	Silent []string   `json:"silent,omitempty"`
	Lacks  entry.Mark `json:"lacks,omitzero"`
	// DoubtedAfter, unless it is 0, is the entry after which a restore takes the log for unconfirmed too. Only release 0.7.0
	// sets it, in the backup of a replica whose last entries the others may have given up.
	DoubtedAfter uint64 `json:"doubted_after,omitzero"`
	// Faults are those that ended a fetch early, until a run has brought the folder up to date.
	Faults []string `json:"faults,omitempty"`
}

func (m *manifest) last() disklog.Place { return disklog.Place{Segment: m.Segment, Offset: m.Offset} }

// require makes programs that do not support a cluster version refuse the backup.
func (m *manifest) require(v version.Cluster) {
	m.Version = max(m.Version, int(v)+manifestVersionOffset)
}

// readBackup returns a backup's manifest and snapshot.
func readBackup(fs vfs.FS, dir string) (manifest, *store.Snapshot, error) {
	m, err := readManifest(fs, dir)
	if err != nil {
		return m, nil, err
	}
	snap, err := store.ReadSnapshot(fs, dir)
	if err == nil {
		m.Entries = max(m.Entries, snap.Index)
	}
	return m, snap, err
}

func readManifest(fs vfs.FS, dir string) (m manifest, err error) {
	path := fs.PathJoin(dir, manifestFile)
	content, err := disklog.ReadFile(fs, path)
	if err != nil {
		return m, fmt.Errorf("%s is not a backup: %w", dir, err)
	}
	if err := json.Unmarshal(content, &m); err != nil {
		return m, fmt.Errorf("%s is damaged: %w", path, err)
	}
	if m.Version < 1 || m.Version > manifestVersion {
		return m, fmt.Errorf("%s is of version %d, and this program reads up to version %d", path, m.Version, manifestVersion)
	}
	return m, nil
}

func (m *manifest) write(fs vfs.FS, dir string) error {
	content, err := json.Marshal(m)
	if err != nil {
		return err
	}
	return disklog.WriteFile(fs, fs.PathJoin(dir, manifestFile), append(content, '\n'))
}

// Progress is told how many of the log's entries are done.
type Progress func(done, total uint64)

// vacant reports whether a folder holds nothing but what is spare.
func vacant(fs vfs.FS, dir string) (bool, error) {
	names, err := fs.List(dir)
	return len(slices.DeleteFunc(names, spare)) == 0, err
}

// spare reports whether a name is a folder's lock, what a new file system has, or a first manifest that was never finished.
func spare(name string) bool {
	return name == "lock" || name == "lost+found" || name == manifestFile+".new"
}
