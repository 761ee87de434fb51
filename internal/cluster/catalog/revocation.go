package catalog

import (
	"strings"

	"regioncheck/internal/ledger/entry"
)

// lastRevocation has one entry, of which only the revision matters.
var lastRevocation = NewKind[struct{}](strings.TrimSuffix(entry.LastRevocationKey, "/"))

// VoidJudgements makes the ledger refuse every verdict that was judged without this change and is not yet saved.
// It concerns all tenants, so it is only for the revocation of a verifier or a shared key, and for a verifier that is removed or put in doubt.
func (tx *Tx) VoidJudgements() { lastRevocation.Put(tx, "", struct{}{}) }

// Revision is that of the last change that the snapshot has.
func (s *Snapshot) Revision() uint64 { return s.rev }
