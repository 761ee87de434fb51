package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// Content is a backup's verdicts and catalog, as a restore has laid them out. Its methods are a
// ledger client's, for one goroutine.
type Content struct{ r *restorer }

// Read returns a page of a tenant's verdicts.
func (c *Content) Read(q entry.Query) (entry.Page, error) { return c.r.store.Read(q) }

// Head returns the end of a tenant's chain, at the time of the backup's end.
func (c *Content) Head(tenant string) (entry.Head, error) { return c.r.store.Head(tenant) }

// NowMs is this machine's time, since no replica runs.
func (*Content) NowMs() int64 { return time.Now().UnixMilli() }

// Scan returns the first page of a range of the catalog.
func (c *Content) Scan(_ context.Context, r entry.Range) (entry.Rows, error) {
	return c.r.store.Scan(r)
}

// Changes always returns the whole catalog, apart from keys with a prefix in skip.
func (c *Content) Changes(_ context.Context, _ uint64, _ time.Duration, skip ...string) (entry.Changes, error) {
	all := entry.Changes{Rev: c.r.store.Applied().Rev, Full: true}
	for keys := (entry.Range{To: entry.LastKey, Skip: skip}); ; {
		page, err := c.r.store.Scan(keys)
		if all.Put, keys.From = append(all.Put, page.Entries...), page.Next; err != nil || page.Next == "" {
			return all, err
		}
	}
}

// Txn changes the catalog of the restored ledger. The backup stays as it is.
func (c *Content) Txn(_ context.Context, txn entry.Txn) (uint64, error) {
	var id entry.TxnID
	rand.Read(id[:])
	before := c.r.store.Applied()
	term, index := c.r.state.Term, c.r.last.Index+1
	command := entry.Command{Kind: entry.KindTxn, TimeMs: before.TimeMs, Payload: txn.Append(nil, id)}
	if err := errors.Join(c.r.add(&raftpb.Entry{Term: &term, Index: &index, Data: command.Append(nil)}), c.r.flush()); err != nil {
		return 0, err
	}
	if rev := c.r.store.Applied().Rev; rev != before.Rev {
		return rev, nil
	}
	return 0, entry.ErrConflict
}

var errFound = errors.New("found")

// EverPut reports whether the backup has a change to the catalog, made or refused, that puts an
// entry which matches. It writes nothing, and reads no further than the first.
func EverPut(ctx context.Context, fs vfs.FS, dir string, match func(entry.KV) bool) (bool, error) {
	m, snap, err := readBackup(fs, dir)
	if err != nil {
		return false, err
	}
	if found, err := snap.Puts(match); found || err != nil {
		return found, err
	}
	look := func(e *raftpb.Entry) error {
		txn, err := txnIn(e)
		if slices.ContainsFunc(txn.Put, match) {
			return errFound
		}
		return err
	}
	unconfirmed, err := m.walk(ctx, fs, dir, snap, func(_, _ uint64) {}, look)
	for i := 0; i < len(unconfirmed) && err == nil; i++ {
		err = look(unconfirmed[i])
	}
	if errors.Is(err, errFound) {
		return true, nil
	}
	return false, err
}

// removalsIn returns those that an entry asks for.
func removalsIn(e *raftpb.Entry) ([]entry.Removal, error) {
	txn, err := txnIn(e)
	if err != nil {
		return nil, err
	}
	return txn.Removals(0)
}

// txnIn returns the change to the catalog that an entry holds, or an empty one.
func txnIn(e *raftpb.Entry) (txn entry.Txn, err error) {
	if e.GetType() != raftpb.EntryNormal || len(e.GetData()) == 0 {
		return txn, nil
	}
	command, err := entry.DecodeCommand(e.GetData())
	if err == nil && (command.Kind == entry.KindTxn || command.Kind == entry.KindUnconfirmedTxn) {
		txn, _, err = entry.DecodeTxn(command.Payload)
	}
	return txn, err
}
