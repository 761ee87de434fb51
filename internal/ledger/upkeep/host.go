package upkeep

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"reflect"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/clock"
	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/placement"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/ledger/store"
)

// Ledger is what every job may ask of the running replica.
type Ledger struct {
	Status func() consensus.Status
	// Linearize returns nil, in the leader, once the store holds all that was committed before the call.
	Linearize func() error
	// Propose returns the outcome of a command once it is applied.
	Propose func(entry.Kind, []byte) (store.Outcome, error)
	// CheckSpace fails while the disk is full.
	CheckSpace func() error
	Space      func() Space
}

// Space is a disk's free space, in bytes.
type Space struct {
	// Room is what can be written before the disk counts as full.
	Room uint64
	// WithReserve is what can be written before the replica's own small writes are in danger.
	WithReserve uint64
}

// Peers is what some jobs ask of the other replicas. A name is empty if no such replica is heard.
type Peers struct {
	Links func() map[string]*rpc.Link
	// Leader names the leader of a term.
	Leader func(cluster, term uint64) string
	// Heirs returns the followers in a leader's order.
	Heirs func(leader string) []string
	// LaterLeader names the leader of a history that replaces the given one, and gives that history.
	LaterLeader func(own entry.History) (string, entry.History)
	// LeadersWord is the zero value unless another replica is heard to lead this one.
	LeadersWord func() LeadersWord
	// ServedAt is when this replica's snapshot or one of its packs was last fetched.
	ServedAt func() time.Time
}

// LeadersWord is a part of the leader's announcement.
type LeadersWord struct {
	FirstUnshipped uint64
	Unable         placement.Duties
}

// Log is what some jobs ask of Raft's log.
type Log struct {
	// Entries reads up to any damage, and has that repaired in the background.
	Entries func(lo, hi, maxSize uint64) ([]*raftpb.Entry, error)
	// Failed stops the replica if a read of the log or the index has failed. It returns the error to pass on.
	Failed func(error) error
	// Packable returns the last entry that Raft will not read again.
	Packable func() (uint64, error)
	// Repair replaces a damaged entry with a peer's copy. ForgetDamage says that the log no longer has one.
	Repair       func(store.DamagedError) error
	ForgetDamage func()
	// Install reports whether Raft accepts an offered snapshot. If so, the replica is about to open its data folder again.
	Install func(*consensus.Offer, *store.Snapshot) (bool, error)
}

// ErrStopped sends a request to another replica.
var ErrStopped = fmt.Errorf("%w: the replica has stopped", rpc.ErrElsewhere)

// host is what all jobs share. Its fields never change, and it knows of no job.
type host struct {
	ctx    context.Context
	cfg    Config
	store  *store.Store
	clock  *clock.Clock
	ledger Ledger
	chores *chores
}

func (h *host) full() bool { return h.ledger.CheckSpace() != nil }

// Commit applies a change of the leader's own to the catalog.
func (l Ledger) Commit(txn entry.Txn) error {
	outcome, err := l.proposeTxn(txn)
	return cmp.Or(err, outcome.Err)
}

func (l Ledger) proposeTxn(txn entry.Txn) (store.Outcome, error) {
	var id entry.TxnID
	rand.Read(id[:])
	return l.Propose(entry.KindTxn, txn.Append(nil, id))
}

func (h *host) leadsIn(term uint64) bool {
	status := h.ledger.Status()
	return status.Leader && status.Term == term
}

// standing is the store's. A replica that is replaying the log passes through earlier histories.
func (h *host) standing() (entry.History, bool) {
	status, history := h.ledger.Status(), h.store.Applied().History
	return history, status.Led && !status.Recovering && entry.HistoryOf(status.Term) == history
}

// changeArchiveRecord is for the leader. It fails if the record changes meanwhile.
func (h *host) changeArchiveRecord(edit func(*store.ArchiveRecord)) error {
	record, rev, err := h.store.ArchiveRecord()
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
	return h.ledger.Commit(txn)
}

// lacksArchive returns an error if this replica was started without an archive, unless the ledger is known to have none.
func (h *host) lacksArchive() error {
	if h.cfg.Archive != nil {
		return nil
	}
	record, _, err := h.store.ArchiveRecord()
	if record.Used {
		return fmt.Errorf("the ledger's archive is %s, and this replica has no --archive", record.Address)
	}
	return err
}

// ships reports whether this replica answers for a backup whenever it leads.
func (h *host) ships() bool {
	hasArchive := h.cfg.Archive != nil || h.lacksArchive() != nil
	return hasArchive && h.cfg.BackupKey != nil
}

// comparesWithBackup reports whether each epoch needs a Comparison.
func (h *host) comparesWithBackup() bool { return h.cfg.Archive != nil && h.ships() }

// localTime and ledgerTime convert between the ledger's time and this process's.
func (h *host) localTime(ledgerMs int64) time.Time {
	return time.Now().Add(time.Duration(ledgerMs-h.clock.NowMs()) * time.Millisecond)
}

func (h *host) ledgerTime(local time.Time) (ms int64) {
	return h.clock.NowMs() - time.Since(local).Milliseconds()
}

// chunkTimeout bounds the fetch of one chunk of a peer's file.
const chunkTimeout = 30 * time.Second

// source reads a peer's snapshot and packs.
func (p Peers) source(ctx context.Context, peer string) store.Source {
	return func(name string, offset uint64) ([]byte, error) {
		link := p.Links()[peer]
		if link == nil {
			return nil, fmt.Errorf("%s is no longer a member", peer)
		}
		ctx, cancel := context.WithTimeout(ctx, chunkTimeout)
		defer cancel()
		return link.Call(ctx, nil, rpc.KindChunk, rpc.EncodeChunk(name, offset))
	}
}
