package replica

import (
	"crypto/rand"
	"fmt"
	"reflect"
	"time"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/store"
)

// changeArchiveRecord is for the leader. It fails if the record changes meanwhile.
func (e *engine) changeArchiveRecord(edit func(*store.ArchiveRecord)) error {
	record, rev, err := e.store.ArchiveRecord()
	if err != nil {
		return err
	}
	edited := record
	edit(&edited)
	if reflect.DeepEqual(edited, record) {
		return nil
	}
	txn, err := edited.Txn(rev)
	if err != nil {
		return err
	}
	return e.proposeTxn(txn)
}

// proposeTxn commits a change of the leader's own.
func (e *engine) proposeTxn(txn entry.Txn) error {
	var id entry.TxnID
	rand.Read(id[:])
	outcome, err := e.propose(entry.KindTxn, txn.Append(nil, id))
	if err != nil {
		return err
	}
	return outcome.Err
}

// lacksArchive returns an error if this replica was started without an archive, unless the ledger is known to have none.
func (e *engine) lacksArchive() error {
	if e.cfg.Archive != nil {
		return nil
	}
	record, _, err := e.store.ArchiveRecord()
	if record.Used {
		return fmt.Errorf("the ledger's archive is %s, and this replica has no --archive", record.Address)
	}
	return err
}

// dropArchive answers KindDropArchive. A leader that has an archive would only record it again.
func (e *engine) dropArchive(*call, []byte) ([]byte, error) {
	switch err := e.linearize(); {
	case err != nil:
		return nil, err
	case e.cfg.Archive != nil:
		return nil, fmt.Errorf("%w: start every replica without --archive first", entry.ErrInvalid)
	case e.store.Snapshot().Archived > 0:
		return nil, fmt.Errorf("%w: the archive has the only copy of older verdicts", entry.ErrInvalid)
	}
	return nil, e.changeArchiveRecord(func(r *store.ArchiveRecord) { *r = store.ArchiveRecord{} })
}

// localTime and ledgerTime convert between the ledger's time and this process's.
func (e *engine) localTime(ledgerMs int64) time.Time {
	return time.Now().Add(time.Duration(ledgerMs-e.clock.NowMs()) * time.Millisecond)
}

func (e *engine) ledgerTime(local time.Time) (ms int64) {
	return e.clock.NowMs() - time.Since(local).Milliseconds()
}
