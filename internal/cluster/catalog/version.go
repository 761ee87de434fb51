package catalog

import (
	"strings"

	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/entry"
)

// activeVersion has at most one entry, which only the ledger writes.
var activeVersion = NewKind[version.Cluster](strings.TrimSuffix(entry.VersionKey, "/")).Unlisted()

// finished has the version of the last upgrade that was finished. Unlike activeVersion it is listed, so no recovery goes back on it.
var finished = NewKind[version.Cluster]("finished")

// ListFinish lists that the upgrade to the active version is finished, unless that has been done.
func (tx *Tx) ListFinish() {
	if last, _ := finished.Read(tx, ""); last < tx.Version() {
		tx.Describe("finished the upgrade to cluster version %d", tx.Version())
		finished.Put(tx, "", tx.Version())
	}
}

// FinishedIn returns the version of the last upgrade that some listed changes finish, or 0.
func FinishedIn(changes []entry.Lasting) (last version.Cluster) {
	for _, change := range changes {
		for _, w := range change.Writes {
			if w.Key != finished.key("") {
				continue
			}
			if to, err := decode[version.Cluster](w.Value); err == nil {
				last = max(last, *to)
			}
		}
	}
	return last
}

// Version is the cluster version at the snapshot's revision.
func (s *Snapshot) Version() version.Cluster {
	if active, raised := activeVersion.Get(s, ""); raised {
		return *active
	}
	return version.V1
}

// Version is the cluster version, and makes the change depend on it staying as it is.
func (tx *Tx) Version() version.Cluster {
	active, _ := activeVersion.Read(tx, "")
	return max(active, version.V1)
}
