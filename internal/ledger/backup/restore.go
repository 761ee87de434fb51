package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/store"
)

// syncBytes is how much a restore writes with one sync.
const syncBytes = 4 << 20

// Restored describes a finished restore.
type Restored struct {
	Verdicts uint64 `json:"verdicts"`
	// AsOf is the ledger's time at the end of the backup.
	AsOf time.Time `json:"as_of"`
	// Erasures counts those that were made after the backup, and have been applied again.
	Erasures int `json:"erasures"`
	// Changes counts the revocations, holds and other lasting changes that have been applied again.
	Changes int `json:"changes"`
	// Unchecked counts the removals that the backup lacks, and that were not applied because they have no checksum.
	Unchecked int `json:"unchecked"`
	// SetAside counts the verdicts that were not known to be committed.
	SetAside int `json:"set_aside"`
	// MissingPacks are as in a Shortfall. Their verdicts count among Verdicts. Restore leaves it to its caller to look for them.
	MissingPacks []string `json:"missing_packs,omitempty"`
	// History is the one that the restore begins.
	History entry.History `json:"history"`
}

// A Target is the replica that a restore makes.
type Target struct {
	FS      vfs.FS
	Dir     string
	Replica entry.Replica
	// Learners are further replicas, which copy the ledger from the first. No verdict is saved until enough of them have.
	Learners []entry.Replica
	// Archive, if set, lets Use read the verdicts that are archived.
	Archive pack.Archive
	// Removals is the replicas' list, which is applied again as far as the backup lacks it. It may be nil.
	Removals *store.Note
	// ListJudged and Succeeds go into the ledger's store.RestoreRecord.
	ListJudged bool
	Succeeds   []string
	// BeforeRemovals, if set, is given the backup's content before the list erases any of it, or lets any expire. It may change the catalog.
	BeforeRemovals func(context.Context, *Content)
	// After is a history that the new one must replace, though the backup is from before it and the clock may be behind it.
	After entry.History
	// Version is the least cluster version of the new ledger. The list may need it, if the backup is from before an upgrade.
	Version version.Cluster
	// Use, if set, is given the backup's content before the new ledger begins, and may change its catalog and the replicas.
	Use func(*Content, *Target) error
	// onlyRead says that no ledger will start there.
	onlyRead bool
}

// Restore fills an empty data folder from a backup. The result is a new
// cluster whose only voter is the target. It refuses challenges from before
// its first start, and its sequence numbers jump, because the old cluster may
// have returned verdicts that the backup lacks. As in a force, what is not known to be committed is set aside.
func Restore(ctx context.Context, fs vfs.FS, dir string, to Target, progress Progress) (Restored, error) {
	m, snap, err := readBackup(fs, dir)
	if err != nil {
		return Restored{}, err
	}
	to.After = max(to.After, m.Lacks.LastHistory()) // The restore gives that mark up.
	lock, err := store.Lock(to.FS, to.Dir)
	if err != nil {
		return Restored{}, err
	}
	defer lock.Close()
	if empty, err := vacant(to.FS, to.Dir); err != nil || !empty {
		return Restored{}, errors.Join(fmt.Errorf("%s is not empty: move it aside, or name another folder", to.Dir), err)
	}
	marker := to.FS.PathJoin(to.Dir, store.UnfinishedFile)
	if err := disklog.WriteFile(to.FS, marker, nil); err != nil {
		return Restored{}, err
	}

	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	if err := restoreSnapshot(ctx, fs, dir, *snap, to); err != nil {
		return Restored{}, err
	}
	r := restorer{last: snap.Last()}
	r.store, err = store.Open(store.Options{FS: to.FS, Dir: to.Dir, Log: slog.Default(), Failed: fail, Archive: to.Archive, Outdated: to.onlyRead, Context: ctx})
	if err != nil {
		return Restored{}, err
	}
	var restored Restored
	unconfirmed, err := m.walkConfirmed(ctx, fs, dir, snap, progress, r.add)
	if err == nil {
		restored, err = r.finish(ctx, to, unconfirmed)
	}
	if err := errors.Join(err, r.store.Close()); err != nil {
		return Restored{}, err
	}
	return restored, errors.Join(to.FS.Remove(marker), disklog.SyncDir(to.FS, to.Dir))
}

// A restorer feeds entries to a store as a replica would.
type restorer struct {
	store   *store.Store
	state   consensus.State
	last    entry.Position
	pending []*raftpb.Entry
	bytes   int
}

func (r *restorer) add(e *raftpb.Entry) error {
	r.last = position(e)
	if r.pending, r.bytes = append(r.pending, e), r.bytes+len(e.GetData())+64; r.bytes < syncBytes {
		return nil
	}
	return r.flush()
}

func (r *restorer) flush() error {
	if err := r.store.Write([]consensus.Write{{State: r.state, Entries: r.pending, Commit: r.last.Index}}); err != nil {
		return err
	}
	r.pending, r.bytes = nil, 0
	return r.store.ApplyUpTo(r.last.Index)
}

// raise brings the ledger up to a cluster version.
func (r *restorer) raise(to version.Cluster) error {
	applied := r.store.Applied()
	if applied.Version >= to {
		return nil
	}
	data := entry.Raise{To: to}.Command(applied.TimeMs).Append(nil)
	return errors.Join(r.add(&raftpb.Entry{Term: new(r.state.Term), Index: new(r.last.Index + 1), Data: data}), r.flush())
}

func (r *restorer) record(ctx context.Context, restore store.RestoreRecord) error {
	record, rev, err := r.store.ArchiveRecord()
	if err != nil {
		return err
	}
	record.Restore = restore
	txn, err := record.Txn(rev)
	if err == nil {
		_, err = (&Content{r}).Txn(ctx, txn)
	}
	return err
}

// finish begins the new history: with the old log's unconfirmed end, the removals that it lacks, and the new replicas.
func (r *restorer) finish(ctx context.Context, to Target, unconfirmed []*raftpb.Entry) (Restored, error) {
	if err := r.flush(); err != nil {
		return Restored{}, err
	}
	applied, latest := r.store.Applied(), r.last
	restored := Restored{Verdicts: applied.Verdicts, AsOf: time.UnixMilli(applied.TimeMs).UTC(), SetAside: countSaves(unconfirmed)}
	if len(unconfirmed) > 0 {
		latest = position(unconfirmed[len(unconfirmed)-1])
	}
	r.state = consensus.Restore(max(latest.History(), to.After), time.Now(), rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	restored.History = entry.HistoryOf(r.state.Term)
	// The empty entry is where the catalog's revisions jump.
	first := &raftpb.Entry{Term: new(r.state.Term), Index: new(latest.Index + 1)}
	r.pending, r.last = append(consensus.SetAside(unconfirmed, r.state.Term), first), position(first)
	err := r.flush()
	if err == nil {
		err = r.raise(to.Version)
	}
	if err == nil {
		err = r.reapply(ctx, to, &restored)
	}
	if err == nil && to.Use != nil {
		err = to.Use(&Content{r}, &to)
	}
	if err == nil && (to.ListJudged || len(to.Succeeds) > 0) {
		err = r.record(ctx, store.RestoreRecord{History: restored.History, ListJudged: to.ListJudged, Succeeds: strings.Join(to.Succeeds, " ")})
	}
	if err != nil {
		return Restored{}, err
	}
	// The new history is named by the time, and must come after any that the old ledger went on to.
	if behind := time.Until(restored.AsOf); behind > time.Second {
		return Restored{}, fmt.Errorf("this machine's clock is %v behind the backup's: set it, and restore again", behind.Round(time.Second))
	}
	members := entry.Membership{Version: applied.Membership.Version + 1, Replicas: append([]entry.Replica{to.Replica}, to.Learners...)}
	err = errors.Join(r.add(members.Entry(r.state.Term, r.last.Index+1)), r.flush())
	if err == nil && len(to.Learners) > 0 {
		_, err = (&Content{r}).Txn(ctx, entry.Txn{Put: []entry.KV{{Key: entry.SpreadingKey, Value: []byte{1}}}})
	}
	return restored, err
}
