package upkeep

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/semaphore"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/placement"
	"regioncheck/internal/ledger/rpc"
	"regioncheck/internal/ledger/store"
)

const (
	replayPause   = 250 * time.Millisecond
	passOnTimeout = 5 * time.Minute
	// HeadAgeMs is how stale the ledger's time may be for whoever waits for it. An idle ledger writes nothing otherwise.
	HeadAgeMs = 1000
)

// errUnread means that a list may have something that the log lacks, so that this replica must serve no coordinator.
var errUnread = fmt.Errorf("%w: a list of erasures has yet to be read", rpc.ErrElsewhere)

// A TombstoneLog is the replica's copy, beside its credentials, of every erasure, revocation and hold. Operators know it as the
// list of erasures. It only grows, so after a force or a restore it can have records that Raft's log lacks. Those are pending:
// a leader replays them before it answers a coordinator, and a follower passes them on. So does a replica of an earlier history.
type TombstoneLog struct {
	*host
	peers Peers
	log   Log
	// lookedInArchive closes after the first try at adding the archive's copy. archiveUnread says that it may yet have more.
	lookedInArchive <-chan struct{}
	archiveUnread   func() bool

	mu   sync.Mutex // guards file
	file store.NoteKeeper
	// replayed says that nothing is pending. It becomes true only under mu, and false whenever a record is added from elsewhere.
	replayed atomic.Bool
	// readable says that the last look for pending records could read all that it needed.
	readable atomic.Bool
	// replaying is held to make it true.
	replaying *semaphore.Weighted
}

// Replayed reports, without waiting, whether nothing is known to be pending.
func (t *TombstoneLog) Replayed() bool { return t.replayed.Load() }

// Recheck is for when Raft's log may have lost entries, as in a force. It never waits.
func (t *TombstoneLog) Recheck() { t.replayed.Store(false) }

// Problem is empty unless the last try at writing the file failed.
func (t *TombstoneLog) Problem() string { return t.chores.failure(noteChore) }

// unable never waits.
func (t *TombstoneLog) unable() (duties placement.Duties) {
	if t.Problem() != "" {
		duties |= placement.KeepList
	}
	if !t.replayed.Load() && !t.readable.Load() {
		duties |= placement.Serve
	}
	return duties
}

// read returns every record, and none only if there is no file. Record reports a failure, and mends damage.
func (t *TombstoneLog) read() (*store.Note, error) {
	list, err := store.ReadNote(t.file.FS, t.file.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return new(store.Note), nil
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnread, err)
	}
	return list, nil
}

// pending returns the records that Raft's log lacks, and notes if that is nothing.
func (t *TombstoneLog) pending() (founding uint64, missing entry.List, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	defer func() { t.readable.Store(!errors.Is(err, errUnread)) }()
	if t.archiveUnread() {
		return 0, missing, errUnread
	}
	list, err := t.read()
	if err != nil {
		return 0, missing, err
	}
	if missing, err = t.store.Missing(list); errors.Is(err, store.ErrOtherLedger) {
		err = nil
	}
	t.replayed.Store(err == nil && missing.Len() == 0)
	return list.Founding, missing, err
}

// Replay returns nil once the ledger has every record.
func (t *TombstoneLog) Replay() error {
	if t.replayed.Load() {
		return nil
	}
	<-t.lookedInArchive
	_ = t.replaying.Acquire(context.Background(), 1) // fails only if the context ends
	defer t.replaying.Release(1)
	for !t.replayed.Load() {
		if err := t.ledger.Linearize(); err != nil {
			return err
		}
		_, missing, err := t.pending()
		if errors.Is(err, errUnread) {
			return err
		} else if err != nil {
			return t.log.Failed(err)
		}
		if err := t.store.Reapply(missing, func(txn entry.Txn) error {
			t.cfg.Log.Warn("applying erasures, revocations and holds that a recovery had lost", "writes", len(txn.Put))
			_, err := t.ledger.proposeTxn(txn) // after a conflict it looks again
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

func (t *TombstoneLog) replayLoop() {
	<-t.lookedInArchive
	var passedTo entry.History
	for sleep.For(t.ctx, replayPause) == nil {
		status := t.ledger.Status()
		// Whether the later history lists this replica says nothing: a restore keeps as a learner one that can never follow it.
		own := status.View.History
		if status.Excluded() { // It may have taken that history's view from a peer.
			own = min(own, t.store.Applied().History)
		}
		if name, later := t.peers.LaterLeader(own); later > passedTo && t.passOn(name) == nil {
			passedTo = later
		}
		switch {
		case t.replayed.Load() || !status.Led || status.Recovering:
		case status.Leader:
			_ = t.Replay() // it is tried again
		default:
			leader := t.peers.Links()[t.peers.Leader(status.Cluster, status.Term)]
			founding, missing, _ := t.pending()
			for page := range missing.Pages {
				if payload, err := json.Marshal(rpc.Erasures{Founding: founding, List: page}); err == nil && leader != nil {
					leader.Send(rpc.KindErasures, payload)
				}
			}
		}
	}
}

// passOn sends that leader the whole list, since this replica may never have its log to compare with.
func (t *TombstoneLog) passOn(name string) error {
	leader := t.peers.Links()[name]
	if leader == nil {
		return rpc.ErrElsewhere
	}
	t.mu.Lock()
	list, err := store.ReadNote(t.file.FS, t.file.Path)
	t.mu.Unlock()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(t.ctx, passOnTimeout)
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
	t.cfg.Log.Warn("passed the list of erasures on to the restored ledger", "to", name)
	return nil
}

// Exchange answers KindErasures, with which a peer or a tool adds records or reads a page of them.
func (t *TombstoneLog) Exchange(request []byte) ([]byte, error) {
	var q rpc.Erasures
	if json.Unmarshal(request, &q) != nil || q.Skip < 0 {
		return nil, entry.ErrInvalid
	}
	if q.Len() > 0 {
		if err := t.add(&store.Note{Founding: q.Founding, List: q.List}); err != nil {
			return nil, err
		}
		return json.Marshal(rpc.Erasures{})
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := t.file.Readable(); err != nil {
		return nil, fmt.Errorf("%w. Erasures that only it has would be undone: note them so that you can repeat them, delete the damaged lines, and try again", err)
	}
	list, err := t.read()
	if err != nil {
		return nil, err
	}
	return json.Marshal(rpc.Erasures{Founding: list.Founding, List: list.Page(q.Skip)})
}

// TakeFromCoordinator answers KindPassOn, once the ledger has all of a coordinator's records.
func (t *TombstoneLog) TakeFromCoordinator(request []byte) ([]byte, error) {
	var q rpc.Erasures
	if json.Unmarshal(request, &q) != nil {
		return nil, entry.ErrInvalid
	}
	if err := t.ledger.Linearize(); err != nil {
		return nil, err
	}
	founding, err := t.store.Term(1)
	if err == nil {
		q.List, err = t.store.Lacks(q.List)
	}
	if err == nil && q.Len() > 0 && q.Founding == founding {
		err = t.add(&store.Note{Founding: founding, List: q.List})
	}
	if err == nil {
		err = t.Replay()
	}
	if err != nil {
		return nil, err
	}
	return json.Marshal(rpc.PassedOn{Founding: founding, Rev: t.store.Applied().Rev})
}

// add adds the records of another tombstone log, unless it is of another ledger.
func (t *TombstoneLog) add(list *store.Note) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := t.file.Add(list); err != nil && !errors.Is(err, store.ErrOtherLedger) {
		return fmt.Errorf("add to the list of erasures: %w", err)
	}
	t.replayed.Store(false)
	return nil
}

// recordLoop records removals, and gives an idle log the entries that their cut needs.
func (t *TombstoneLog) recordLoop() {
	noter := t.chores.begin(noteChore)
	for pause := chorePause; sleep.For(t.ctx, pause) == nil; {
		if t.store.Applied().Index > 0 {
			pause = noter.done(t.Record())
		}
		if now := t.clock.NowMs(); t.ledger.Status().Leader && now-t.store.Applied().TimeMs > HeadAgeMs && t.store.AwaitsTime(now) {
			_, _ = t.ledger.Propose(entry.KindSave, nil) // it is tried again, here or by the next leader
		}
	}
}

// Record returns once the file has every removal that has been applied.
func (t *TombstoneLog) Record() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	aside, err := t.file.Keep(t.store)
	if aside != "" {
		t.cfg.Log.Error("the list of erasures is damaged or another ledger's; making it again from the log", "kept_as", aside)
	}
	return err
}
