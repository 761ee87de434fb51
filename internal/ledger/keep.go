package ledger

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/notefile"
	"regioncheck/internal/pki/identity"
)

// MarksFile is where a coordinator keeps its marks, in its credentials folder.
// The note is a version (1), its own marks, the latest of another's that the ledger has yet to show, and AppendOwner's list.
const (
	MarksFile    = "ledger-marks"
	marksVersion = 1
)

const (
	// hungAfter is how long a write of that file may take before its disk counts as failed. It is well within SaveLife.
	hungAfter = 2 * time.Second
	// The disk is slow from when slowWrites in a row have taken slowAfter, until quickWrites in a row have not.
	slowAfter               = 200 * time.Millisecond
	slowWrites, quickWrites = 3, 10
)

var errHung = fmt.Errorf("%w: its disk hangs", entry.ErrMarkNotKept)

// keptMarks is that file. No verdict leaves the client until the file has a mark at or past the verdict's commit, whatever
// the disk does. So a ledger that has every coordinator's mark has every verdict that was returned.
//
// One goroutine writes, and callers share its next write. It also writes every tellEvery: that keeps the marks which reads
// and other nodes bring, and finds out when a disk that failed or was slow is well again.
type keptMarks struct {
	id     *identity.Identity
	memory *memory
	log    *slog.Logger
	wake   chan struct{}

	// These belong to the writer. against counts the writes in a row that contradict slow.
	file    notefile.Mending
	against int

	failure atomic.Pointer[error] // nil unless the last write failed or the present one hangs
	slow    atomic.Bool

	mu sync.Mutex
	// own is the latest of the client's own marks that is on disk, and told the latest of any.
	own, told entry.Mark
	// numbered has, for each tenant, a verdict's number that own is known to be past.
	numbered map[string]uint64
	changed  chan struct{} // closes when a write ends or hangs
}

// KeepMarks takes up the marks in a file, and keeps the client's there until stop is called. Call it before any request.
// A request that would return a verdict then fails with entry.ErrMarkNotKept, unless its mark is on disk.
func (c *Client) KeepMarks(disk vfs.FS, path string, log *slog.Logger) (stop func(), err error) {
	k := &keptMarks{
		id: c.id, memory: &c.memory, log: log, wake: make(chan struct{}, 1), numbered: map[string]uint64{}, changed: make(chan struct{}),
		file: notefile.Mending{Disk: disk, Path: path, Version: marksVersion, Log: log},
	}
	var foreign error
	if err := k.file.Open(func(r *codec.Reader) { foreign = k.read(r) }); err != nil {
		return nil, fmt.Errorf("keep the ledger's marks: %w", err)
	} else if foreign != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w: put this coordinator's own file back, or delete this one if there is no other", path, foreign), k.file.Close())
	}
	if k.file.MayBeOld() {
		log.Error("the high-water mark is damaged; this coordinator cannot vouch for what it has returned until the ledger has answered it", "file", path)
		c.memory.disown()
	}
	c.kept.Store(k)
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		k.run(ctx)
	}()
	return func() {
		cancel()
		select {
		case <-stopped:
		case <-time.After(hungAfter):
		}
	}, nil
}

// read takes up the note of MarksFile.
func (k *keptMarks) read(r *codec.Reader) error {
	own := entry.ReadMarks(r)
	others := entry.ReadMarks(r)
	if err := ReadOwner(r, k.id); err != nil {
		return err
	}
	for _, mark := range own {
		k.memory.note(mark, nil)
	}
	for _, mark := range others {
		k.memory.require(mark)
	}
	return nil
}

// MarksDisk says whether the disk that keeps the marks is slow, and why it cannot keep them, if it cannot.
func (c *Client) MarksDisk() (slow bool, err error) {
	k := c.kept.Load()
	if k == nil {
		return false, nil
	}
	return k.slow.Load(), k.err()
}

func (k *keptMarks) err() error {
	if failure := k.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// keep returns nil once the file has one of the client's own marks, or a later one, and the witnesses know of its history.
func (c *Client) keep(ctx context.Context, mark entry.Mark) error {
	if err := c.histories.await(ctx, mark.History()); err != nil {
		return err
	}
	return c.kept.Load().await(ctx, func(k *keptMarks) bool { return mark.Compare(k.own) <= 0 })
}

// keepRead is keep for verdicts that have just been read. The ledger's mark never stands still, so on a slow disk a caller
// that came back for its verdict would wait each time as long as it did at first. An earlier mark may be past the verdict too.
func (c *Client) keepRead(ctx context.Context, verdicts []Saved) error {
	mark := c.memory.latest()
	if err := c.histories.await(ctx, mark.History()); err != nil {
		return err
	}
	return c.kept.Load().await(ctx, func(k *keptMarks) bool {
		return mark.Compare(k.own) <= 0 || !slices.ContainsFunc(verdicts, func(v Saved) bool { return v.Seq > k.numbered[v.Tenant] })
	})
}

// noteKept takes the results of saves whose mark is on disk.
func (c *Client) noteKept(saves []save, results []Result) {
	k := c.kept.Load()
	if k == nil {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	for i, s := range saves {
		if tenant, saved := s.proposals[s.index].Tenant, &results[i].Saved; saved.First && saved.Seq > k.numbered[tenant] {
			k.numbered[tenant] = saved.Seq
		}
	}
}

// await has the file written until kept is true, which it calls under the lock. A client with no file keeps nothing.
func (k *keptMarks) await(ctx context.Context, kept func(*keptMarks) bool) error {
	if k == nil {
		return nil
	}
	for {
		k.mu.Lock()
		done, changed, err := kept(k), k.changed, k.err()
		k.mu.Unlock()
		if done {
			return nil
		} else if err != nil {
			return err
		}
		nudge(k.wake)
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func nudge(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

func (k *keptMarks) run(ctx context.Context) {
	for ticks := time.Tick(tellEvery); ctx.Err() == nil; {
		select {
		case <-k.wake:
		case <-ticks:
		case <-ctx.Done():
		}
		k.write()
	}
	_ = k.file.Close() // All is synced.
	k.mu.Lock()
	defer k.mu.Unlock()
	k.announce(ErrClosed)
}

func (k *keptMarks) write() {
	own, others := k.memory.all()
	var latest entry.Mark
	if len(own) > 0 {
		latest = own[len(own)-1]
	}
	told := slices.MaxFunc(append(others, latest), entry.Mark.Compare)
	others = nil
	if told.Compare(latest) > 0 {
		others = []entry.Mark{told}
	}
	note := AppendOwner(entry.AppendMarks(entry.AppendMarks(nil, own), others), k.id)
	err := k.sync(note, latest != k.own || told != k.told)

	k.mu.Lock()
	defer k.mu.Unlock()
	if err == nil {
		k.own, k.told = latest, told
	}
	k.announce(err)
}

// sync writes a note, and judges the disk by that. One that is not well is tested even if the marks have not moved.
func (k *keptMarks) sync(note []byte, moved bool) error {
	began, flagged := time.Now(), make(chan struct{})
	hanging := time.AfterFunc(hungAfter, func() {
		defer close(flagged)
		k.mu.Lock()
		defer k.mu.Unlock()
		k.announce(errHung)
	})
	var err error
	if moved || k.slow.Load() || k.err() != nil {
		err = k.file.Rewrite(note)
		k.judgeSpeed(time.Since(began))
	} else {
		err = k.file.Write(note)
	}
	if !hanging.Stop() {
		<-flagged
	}
	if err != nil {
		return fmt.Errorf("%w: %w", entry.ErrMarkNotKept, err)
	}
	return nil
}

func (k *keptMarks) judgeSpeed(took time.Duration) {
	wasSlow := k.slow.Load()
	if took >= slowAfter == wasSlow {
		k.against = 0
		return
	}
	k.against++
	switch {
	case !wasSlow && k.against == slowWrites:
		k.log.Warn("the disk of the credentials folder is slow", "sync", took.Round(time.Millisecond).String())
	case wasSlow && k.against == quickWrites:
		k.log.Info("the disk of the credentials folder is quick again")
	default:
		return
	}
	k.slow.Store(!wasSlow)
	k.against = 0
}

// announce tells those who wait how a write has fared. It needs the lock.
func (k *keptMarks) announce(err error) {
	if err == nil {
		if k.failure.Swap(nil) != nil {
			k.log.Info("keeping the ledger's marks again")
		}
	} else if k.failure.Swap(&err) == nil && !errors.Is(err, ErrClosed) {
		k.log.Error("returning no verdict", "error", err)
	}
	close(k.changed)
	k.changed = make(chan struct{})
}
