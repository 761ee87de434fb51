package replica

import (
	"math/rand/v2"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/entry"
)

// checkIn answers KindCheckIn. The reply's mark is all that a coordinator of this release wants. One of release 0.7.0 serves
// only once a new entry has been committed for it, and the log lists its run: see entry.Coordinators.
func (e *engine) checkIn(c *call, request []byte) ([]byte, error) {
	in, err := entry.DecodeCheckIn(request)
	if err != nil {
		return nil, entry.ErrInvalid
	}
	if in.Run == 0 {
		return nil, nil
	}
	list, err := e.storedList()
	if err == nil && (in.Barrier != 0 || !list.Admits(in)) {
		list, err = e.admit(in)
	}
	if err != nil {
		return nil, err
	}
	c.marks = []entry.Mark{{Position: list.At}}
	return list.Append(codec.AppendUvarints(nil, in.Barrier)), nil
}

// storedList reads the list of this history, as of the last applied entry.
func (e *engine) storedList() (entry.Coordinators, error) {
	row, err := e.store.Row(entry.CoordinatorsKey)
	if err != nil || len(row.Value) == 0 {
		return entry.Coordinators{}, err
	}
	list, err := entry.DecodeCoordinators(row.Value)
	if err != nil || list.At.History() != e.store.Applied().History {
		return entry.Coordinators{}, err
	}
	return list, nil
}

// admit commits a new entry, and returns a list that admits the run. It does so even on a full disk, since reads wait for it too.
func (e *engine) admit(in entry.CheckIn) (entry.Coordinators, error) {
	e.listing.Lock()
	defer e.listing.Unlock()
	if _, err := e.submit(newTimeProposal()); err != nil { // Any earlier leader's list has then been applied.
		return entry.Coordinators{}, err
	}
	list, err := e.storedList()
	if err != nil || list.Admits(in) {
		return list, err
	}
	p := &proposal{kind: entry.KindTxn, done: make(chan decision, 1)}
	p.prepare = func() {
		next := entry.Position{Term: e.status.Term, Index: e.node.Last().Index + 1}
		p.payload = list.Admitting(in, next).Txn(rand.Uint64())
	}
	if _, err := e.submit(p); err != nil {
		return entry.Coordinators{}, err
	}
	return e.storedList()
}
