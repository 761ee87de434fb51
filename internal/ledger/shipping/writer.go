package shipping

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/keyring"
)

// A request has requestTimeout, and the time that its bytes take at slowestRate a second. After that it is taken to hang.
const (
	requestTimeout = 10 * time.Second
	slowestRate    = 256 << 10
)

// A share is how many transfers may divide the link among them.
type share int

const (
	alone share = 1
	// inACrowd allows for all that ShipLog and Compact put at once.
	inACrowd share = 2 * piecesAtOnce
)

func (s share) timeout(size int) time.Duration {
	return requestTimeout + time.Duration(size/(slowestRate/int(s)))*time.Second
}

// ErrEnded means that the claim or the keys have changed, so that a new Writer must begin a new series.
var ErrEnded = errors.New("the backup's series has ended")

// A Leader is what a Writer needs of its replica.
type Leader struct {
	Store   *store.Store
	Archive pack.Archive
	Signer  *identity.Identity
	Term    uint64
	// Entries is the store's, and starts the repair of a damaged one.
	Entries func(lo, hi, maxSize uint64) ([]*raftpb.Entry, error)
	// Claim fails unless the ledger may change the archive.
	Claim func(context.Context) (pack.Claim, error)
	// Key returns the public half of the backup key, or nil while the catalog has none.
	Key func() ([]byte, error)
	// Listed returns the revision up to which the archive has the list, in which a recovery finds that key's other half.
	Listed func() uint64
	// Confirm returns nil once a majority has shown that no later term began before the call.
	Confirm func() error
}

// A Writer keeps one series up to date for one term. ShipLog belongs to one goroutine and Compact to another, so that
// a large base never holds up the log. Neither takes a lock that a save needs.
//
// No step makes a recovery reach less far: a snapshot is put only after its rows, its packs and the log that follows it, and an
// object is deleted only once what takes its place has been read back.
type Writer struct {
	leader Leader
	series series
	key    []byte
	// pieceFile is set if its pieces are early ones.
	pieceFile string
	// linked are the early pieces of earlier writers that a recovery takes with those.
	linked objects
	// began is the last entry that was applied when the writer was made, and keyRev a revision that has its key.
	began, keyRev uint64
	// shippingAfter is where the pieces that ShipLog is putting begin, and otherwise idle.
	shippingAfter atomic.Uint64

	// mu guards known, which has the series' snapshots and pieces as last listed, and those put since.
	mu    sync.Mutex
	known objects

	compaction compaction
	scrubbing  scrubbing
	// purged and purgedBase are the revision and the entry of the last base before which a sweep has seen nothing.
	purged, purgedBase atomic.Uint64
	// lastSweep is what the last listing of a sweep found, and sweepWanted asks for another.
	lastSweep   atomic.Pointer[sweepListing]
	sweepWanted atomic.Bool
}

// NewWriter goes on from what the archive has.
func NewWriter(ctx context.Context, leader Leader) (w *Writer, err error) {
	w = &Writer{leader: leader, began: leader.Store.Applied().Index, compaction: compaction{rows: map[string]object{}}}
	w.scrubbing = scrubbing{due: time.Now().Add(scrubEvery), turns: map[object]time.Time{}, sound: map[object]bool{}}
	w.shippingAfter.Store(idle)
	if w.series, w.key, err = leader.series(ctx); err != nil {
		return nil, err
	}
	// A proof of release 0.7.0 can give up entries that an earlier leader of the same epoch had shipped.
	if err := leader.CheckLog(ctx, pack.Claim{Turn: w.series.turn, History: w.series.history}); err != nil {
		return nil, err
	}
	w.keyRev = leader.Store.Applied().Rev
	_, err = w.list(ctx)
	return w, err
}

func (l Leader) series(ctx context.Context) (series, []byte, error) {
	key, err := l.Key()
	if err != nil {
		return series{}, nil, err
	} else if key == nil {
		return series{}, nil, store.ErrBehind
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	claim, err := l.Claim(ctx)
	return series{turn: max(claim.Turn, 1), history: claim.History, keys: l.hashKeys(key)}, key, err
}

// hashKeys takes in the authority, since no series may rest on one that is about to be revoked.
func (l Leader) hashKeys(key []byte) uint64 {
	sum := sha256.Sum256(slices.Concat(key, l.Signer.Certificate().AuthorityKeyId))
	return binary.BigEndian.Uint64(sum[:])
}

// Whole reports whether the series has a base, and is under the leader's present keys.
func (w *Writer) Whole() bool {
	key, err := w.leader.Key()
	return err == nil && w.leader.hashKeys(key) == w.series.keys && w.Reach() > 0
}

// checkSeries comes before each change to the archive.
func (w *Writer) checkSeries(ctx context.Context) error {
	now, _, err := w.leader.series(ctx)
	if err == nil && now != w.series {
		return ErrEnded
	}
	return err
}

// Reach returns the last entry that a recovery would have, or 0.
func (w *Writer) Reach() uint64 { return append(w.objects(), w.linked...).reach(w.series) }

// Turn returns that of the claim which the series is under.
func (w *Writer) Turn() uint64 { return w.series.turn }

// Purged returns the revision up to which removed data has been seen to be in no version of any series.
func (w *Writer) Purged() uint64 { return w.purged.Load() }

// PurgedBase returns the entry at which the base of that revision ends, or a later one.
func (w *Writer) PurgedBase() uint64 { return w.purgedBase.Load() }

func (w *Writer) objects() objects {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.known)
}

// list returns the objects of every series. Any that has left the archive is forgotten, and so is shipped again.
func (w *Writer) list(ctx context.Context) (objects, error) {
	before := len(w.objects())
	names, err := w.leader.Archive.List(ctx, prefix)
	if err != nil {
		return nil, fmt.Errorf("list the backup: %w", err)
	}
	listed := parseAll(names)
	// A name that claims entries which the ledger has yet to apply must not stop them from being shipped.
	applied := w.leader.Store.Applied().Index
	credible := listed.where(func(o object) bool { return o.last <= applied })
	w.mu.Lock()
	defer w.mu.Unlock()
	w.known = slices.Concat(credible.of(w.series, kindSnapshot), credible.of(w.series, kindPiece), w.known[before:])
	return listed, nil
}

func (w *Writer) newObject(k kind, after, last uint64) object {
	return object{series: w.series, kind: k, term: entry.Elections(w.leader.Term), after: after, last: last}
}

func (w *Writer) put(ctx context.Context, o object, plain []byte, link share) error {
	content, err := keyring.Seal(w.key, o.purpose(), plain)
	if err == nil {
		content, err = w.leader.Signer.Sign(o.purpose(), content)
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, link.timeout(len(content)))
	defer cancel()
	if err := w.leader.Archive.Put(ctx, o.name(), bytes.NewReader(content), int64(len(content))); err != nil {
		return fmt.Errorf("put the backup's %s in the archive: %w", o.kind, err)
	}
	if o.kind != kindRows {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.known = append(w.known, o)
	}
	return nil
}
