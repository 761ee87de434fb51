package replica

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/go-json-experiment/json"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/ledger/store"
)

// The set of erasures and lasting changes only grows. After a force or a restore, a replica's list can have some that the log
// lacks. A leader applies those before it answers a coordinator, and a follower passes them on. So does a replica that a restore has left out.

const (
	reapplyPause  = 250 * time.Millisecond
	passOnTimeout = 5 * time.Minute
)

// errUnread means that a list may have something that the log lacks, so that this replica must serve no coordinator.
var errUnread = fmt.Errorf("%w: a list of erasures has yet to be read", rpc.ErrElsewhere)

// list returns the replica's list of erasures, which is empty only if there is no such file. noteRemovals reports a failure, and mends damage.
func (e *engine) list() (*store.Note, error) {
	list, err := store.ReadNote(e.note.FS, e.note.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return new(store.Note), nil
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnread, err)
	}
	return list, nil
}

// missing returns what the list has and the log lacks, and notes if that is nothing.
func (e *engine) missing() (founding uint64, missing entry.List, err error) {
	e.noting.Lock()
	defer e.noting.Unlock()
	if e.awaitsArchivedList() {
		return 0, missing, errUnread
	}
	list, err := e.list()
	if err != nil {
		return 0, missing, err
	}
	if missing, err = e.store.Missing(list); errors.Is(err, store.ErrOtherLedger) {
		err = nil
	}
	e.repaid.Store(err == nil && missing.Len() == 0)
	return list.Founding, missing, err
}

// repay returns nil once the ledger has all that is on this replica's list.
func (e *engine) repay() error {
	if e.repaid.Load() {
		return nil
	}
	<-e.lookedInArchive
	_ = e.repaying.Acquire(context.Background(), 1) // fails only if the context ends
	defer e.repaying.Release(1)
	for !e.repaid.Load() {
		if err := e.linearize(); err != nil {
			return err
		}
		_, missing, err := e.missing()
		if errors.Is(err, errUnread) {
			e.yieldToLister()
			return err
		} else if err != nil {
			return e.failed(err)
		}
		if err := e.store.Reapply(missing, func(txn entry.Txn) error {
			var id entry.TxnID
			rand.Read(id[:])
			e.cfg.Log.Warn("applying erasures, revocations and holds that a recovery had lost", "writes", len(txn.Put))
			_, err := e.propose(entry.KindTxn, txn.Append(nil, id)) // after a conflict it looks again
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

func (e *engine) owedLoop() {
	<-e.lookedInArchive
	passedOn := false
	for sleep.For(e.ctx, reapplyPause) == nil {
		status := e.currentStatus()
		if name := e.measured.restoredWithout(e.cfg.Identity.Name, status.View.History); name != "" && !passedOn {
			passedOn = e.passOn(name) == nil
		}
		switch {
		case e.repaid.Load() || !status.Led || status.Recovering:
		case status.Leader:
			_ = e.repay() // it is tried again
		default:
			leader := e.peers.all()[e.measured.leader(status.Cluster, status.Term)]
			founding, missing, _ := e.missing()
			for page := range missing.Pages {
				if payload, err := json.Marshal(rpc.Erasures{Founding: founding, List: page}); err == nil && leader != nil {
					leader.Send(rpc.KindErasures, payload)
				}
			}
		}
	}
}

// restoredWithout names the leader of a later history that the named replica is no member of, if one is heard.
func (m *measurements) restoredWithout(self string, own entry.History) string {
	m.mu.Lock()
	defer m.mu.Unlock()
	for name, b := range m.announcements {
		if _, member := b.value.View.Replica(self); b.value.Leader && !member && b.value.View.History.Replaces(own) && time.Since(b.at) < rpc.Silence {
			return name
		}
	}
	return ""
}

// passOn sends that leader the whole list, since this replica will never have its log to compare with.
func (e *engine) passOn(name string) error {
	leader := e.peers.all()[name]
	if leader == nil {
		return rpc.ErrElsewhere
	}
	e.noting.Lock()
	list, err := store.ReadNote(e.note.FS, e.note.Path)
	e.noting.Unlock()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(e.ctx, passOnTimeout)
	defer cancel()
	for page := range list.Pages {
		payload, err := json.Marshal(rpc.Erasures{Founding: list.Founding, List: page})
		if err == nil {
			_, err = leader.Call(ctx, nil, rpc.KindErasures, payload)
		}
		if err != nil {
			return err
		}
	}
	e.cfg.Log.Warn("passed the list of erasures on to the restored ledger", "to", name)
	return nil
}

func (e *engine) erasures(_ *call, request []byte) ([]byte, error) {
	var q rpc.Erasures
	if json.Unmarshal(request, &q) != nil || q.Skip < 0 {
		return nil, entry.ErrInvalid
	}
	if q.Len() > 0 {
		if err := e.owe(&store.Note{Founding: q.Founding, List: q.List}); err != nil {
			return nil, err
		}
		return json.Marshal(rpc.Erasures{})
	}
	e.noting.Lock()
	defer e.noting.Unlock()
	if err := e.note.Readable(); err != nil {
		return nil, fmt.Errorf("%w. Erasures that only it has would be undone: note them so that you can repeat them, delete the damaged lines, and try again", err)
	}
	list, err := e.list()
	if err != nil {
		return nil, err
	}
	return json.Marshal(rpc.Erasures{Founding: list.Founding, List: list.Page(q.Skip)})
}

// passedOn answers once the ledger has all of a coordinator's list.
func (e *engine) passedOn(_ *call, request []byte) ([]byte, error) {
	var q rpc.Erasures
	if json.Unmarshal(request, &q) != nil {
		return nil, entry.ErrInvalid
	}
	if err := e.linearize(); err != nil {
		return nil, err
	}
	founding, err := e.store.Term(1)
	if err == nil {
		q.List, err = e.store.Lacks(q.List)
	}
	if err == nil && q.Len() > 0 && q.Founding == founding {
		err = e.owe(&store.Note{Founding: founding, List: q.List})
	}
	if err == nil {
		err = e.repay()
	}
	if err != nil {
		return nil, err
	}
	return json.Marshal(rpc.PassedOn{Founding: founding, Rev: e.store.Applied().Rev})
}

// owe adds another's list to this replica's, unless it is of another ledger.
func (e *engine) owe(list *store.Note) error {
	e.noting.Lock()
	defer e.noting.Unlock()
	if err := e.note.Add(list); err != nil && !errors.Is(err, store.ErrOtherLedger) {
		return fmt.Errorf("add to the list of erasures: %w", err)
	}
	e.repaid.Store(false)
	return nil
}
