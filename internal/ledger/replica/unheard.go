package replica

import (
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"regioncheck/internal/ledger/entry"
)

// A replica with no leader may hold verdicts that were returned, and that only their coordinator's marks can confirm. So it
// tells a force or a backup which coordinators it has not heard.

// heardFor is how long a coordinator counts as heard. One that runs repeats its marks many times in that.
const heardFor = 2 * time.Second

// A Scan reads a page of a replica's own copy of the catalog.
type Scan = func(entry.Range) (entry.Rows, error)

// noteHeard follows a coordinator's marks, in the same turn. One that has none of its own has lost them, or has yet to read them.
func (e *engine) noteHeard(coordinator string, own []entry.Mark) {
	if len(own) > 0 && e.node.HasTakenMarks() {
		e.heard[coordinator] = time.Now()
	}
}

// statusReply answers KindStatus.
func (r *Replica) statusReply() (reply []byte, err error) {
	m := r.member()
	if m.Unconfirmed > 0 && r.cfg.Coordinators != nil {
		_ = r.use(func(e *engine) { err = e.addUnheard(&m) }) // With no engine, nothing is forced or copied.
	}
	if err != nil {
		return nil, err
	}
	return json.Marshal(m)
}

func (e *engine) addUnheard(m *entry.Member) error {
	coordinators, err := e.cfg.Coordinators(e.store.Scan)
	if err != nil {
		return err
	}
	own, _ := ask(e, func() entry.Member {
		if !e.node.MarksCount() {
			return entry.Member{}
		}
		unheard := slices.DeleteFunc(coordinators, func(name string) bool { return time.Since(e.heard[name]) < heardFor })
		return entry.Member{Unheard: unheard, InDoubt: e.node.VerdictsInDoubt()}
	}) // none if the engine has stopped
	m.Unheard, m.InDoubt = own.Unheard, own.InDoubt
	return nil
}
