package catalog

import (
	"strings"
	"time"

	"regioncheck/api"
	"regioncheck/internal/ledger/entry"
)

// Readings hold the latest period in which each of the operator's keys has read a tenant's data. They are kept by the
// tenant, a slash and the key's id. Each new period is in the tenant's log of changes.
var Readings = NewKind[Reading](entry.ReadingKind).Unlisted().Audited(api.ChangeReading, func(id string, r *Reading) Shown {
	tenant, key, _ := strings.Cut(id, "/")
	return Shown{tenant, key, r}
})

// A Reading begins with one request, and covers the same key's others until it ends.
type Reading struct {
	// Request is the method and route, with no subject or other parameter.
	Request string    `json:"request"`
	From    time.Time `json:"from"`
	Until   time.Time `json:"until"`
}
