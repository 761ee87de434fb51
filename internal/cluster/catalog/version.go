package catalog

import (
	"strings"

	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/entry"
)

// activeVersion has at most one entry, which only the ledger writes.
var activeVersion = NewKind[version.Cluster](strings.TrimSuffix(entry.VersionKey, "/")).Unlisted()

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
