package replica

import (
	"github.com/go-json-experiment/json"

	"regioncheck/internal/ledger/entry"
)

// A Scan reads a page of a replica's own copy of the catalog.
type Scan = func(entry.Range) (entry.Rows, error)

// statusReply answers KindStatus. It tells a backup which coordinators' marks the replica has not heard, and which it lacks.
func (r *Replica) statusReply() (reply []byte, err error) {
	m := r.member()
	_ = r.use(func(e *engine) { // With no engine, nothing is copied.
		e.post(func() { m.Unheard, err = e.node.Unheard() })
		m.Lacks = e.rollback.unmatched(!m.Led)
	})
	if err != nil {
		return nil, err
	}
	return json.Marshal(m)
}
