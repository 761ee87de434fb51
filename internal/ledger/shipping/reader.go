package shipping

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"regioncheck/internal/base/parallel"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/keyring"
)

// readsAtOnce is how many pieces a Reader fetches, and holds in memory.
const readsAtOnce = 16

var (
	// ErrNone means that no replica has finished a backup in the archive.
	ErrNone = errors.New("the archive has no backup: check the address")
	// ErrMoved means that a running ledger has replaced what was being read, so that a new Reader must start again.
	ErrMoved = errors.New("the backup changed while it was being read")

	errUnsound = errors.New("is damaged, forged or another cluster's")
)

// Trust is what the recovery key gives a Reader.
type Trust struct {
	// Secrets are the backup keys that the cluster has had.
	Secrets [][]byte
	Signers identity.Signers
}

// A Reader reads the backup of the last ledger that has made one, from the base that reaches furthest.
type Reader struct {
	archive pack.Archive
	trust   Trust
	base    object
	listed  objects
	// Faults describes what Log has had to leave out.
	Faults []string
}

// NewReader chooses the base.
func NewReader(ctx context.Context, archive pack.Archive, trust Trust) (*Reader, error) {
	r := &Reader{archive: archive, trust: trust}
	if err := r.list(ctx); err != nil {
		return nil, err
	}
	base, found := r.listed.lastBase()
	if !found {
		return nil, ErrNone
	}
	r.base = base
	return r, nil
}

// History is that of the ledger whose backup is read.
func (r *Reader) History() entry.History { return r.base.history }

// Unfinished returns the history of a later ledger that began a backup, if there is one.
func (r *Reader) Unfinished() (_ entry.History, found bool) {
	for _, o := range r.listed {
		if o.history != r.base.history && o.compare(r.base.series) > 0 {
			return o.history, true
		}
	}
	return 0, false
}

// FallBack turns to the backup of the ledger before, and reports whether there is one.
func (r *Reader) FallBack() bool {
	base, found := r.listed.where(func(o object) bool { return o.compare(r.base.series) < 0 }).lastBase()
	if found {
		r.base = base
	}
	return found
}

func (r *Reader) list(ctx context.Context) error {
	names, err := r.archive.List(ctx, prefix)
	if err != nil {
		return fmt.Errorf("list the backup: %w", err)
	}
	r.listed = parseAll(names)
	return r.listed.admitEarly(ctx, r.archive)
}

// Snapshot returns the base, whose rows are read on demand. It is nil if the log is whole.
func (r *Reader) Snapshot(ctx context.Context) (*store.Snapshot, error) {
	if r.base.last == 0 {
		_, err := r.get(ctx, r.base)
		return nil, err
	}
	files := map[string]object{store.SnapshotFile: r.base}
	for _, o := range r.listed.of(r.base.series, kindRows) {
		if o.term == r.base.term {
			files[o.file] = o
		}
	}
	return store.Source(func(file string, offset uint64) ([]byte, error) {
		o, listed := files[file]
		if !listed {
			return nil, fs.ErrNotExist
		} else if offset > 0 { // The first chunk was all of it.
			return nil, nil
		}
		return r.get(ctx, o)
	}).Snapshot()
}

// Log gives visit the frames of each piece that follows the base, in order, and the index at which they will end. Pieces may overlap.
func (r *Reader) Log(ctx context.Context, visit func(frames []byte, end uint64) error) error {
	pieces := r.listed.of(r.base.series, kindPiece)
	for at := r.base.last; ; {
		chain, end := pieces.chain(at)
		if len(chain) == 0 {
			r.noteGap(pieces, at)
			return nil
		}
		chain = chain[:min(len(chain), readsAtOnce)]
		frames, failures := make([][]byte, len(chain)), make([]error, len(chain))
		parallel.AtMost(readsAtOnce, chain, func(i int, o *object) { frames[i], failures[i] = r.get(ctx, *o) })
		var err error
		for i := 0; i < len(chain) && err == nil; i++ {
			if failures[i] != nil {
				pieces, err = r.without(ctx, pieces, chain[i], failures[i])
				break
			}
			err = visit(frames[i], end)
			at = chain[i].last
		}
		if err != nil {
			return err
		}
	}
}

// without returns the pieces to go on with after one could not be read. A running ledger may have merged it into another.
func (r *Reader) without(ctx context.Context, pieces objects, failed object, failure error) (objects, error) {
	if errors.Is(failure, errUnsound) {
		r.Faults = append(r.Faults, failure.Error())
		return pieces.where(func(o object) bool { return o != failed }), nil
	}
	if !errors.Is(failure, ErrMoved) || r.list(ctx) != nil || slices.Contains(r.listed, failed) {
		return nil, failure
	}
	pieces = r.listed.of(r.base.series, kindPiece)
	if _, end := pieces.chain(failed.after); end < failed.last {
		return nil, failure
	}
	return pieces, nil
}

func (r *Reader) noteGap(pieces objects, end uint64) {
	last := end
	for _, o := range pieces {
		last = max(last, o.last)
	}
	if last > end {
		r.Faults = append(r.Faults, fmt.Sprintf("the log has a gap after entry %d, and goes on to entry %d", end, last))
	}
}

func (r *Reader) get(ctx context.Context, o object) ([]byte, error) {
	sealed, err := readSigned(ctx, r.archive, r.trust.Signers, o)
	if err != nil {
		return nil, err
	}
	content, err := keyring.Open(r.trust.Secrets, o.purpose(), sealed)
	if err != nil {
		return nil, fmt.Errorf("%s %w: %w", o.name(), errUnsound, err)
	}
	return content, nil
}

// readSigned returns an object, still encrypted, if a replica signed it under its name.
func readSigned(ctx context.Context, archive pack.Archive, signers identity.Signers, o object) ([]byte, error) {
	stored, size, err := archive.Open(ctx, o.name())
	content := make([]byte, max(size, 0))
	if err == nil {
		_, err = io.ReadFull(io.NewSectionReader(stored, 0, size), content)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, pack.ErrReplaced) {
		err = ErrMoved
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", o.name(), err)
	}
	content, signer, err := signers.Open(o.purpose(), content)
	if err == nil && signer.Role != identity.Ledger {
		err = fmt.Errorf("it is signed by the %s %s, and not by a replica", signer.Role, signer.Name)
	}
	if err != nil {
		return nil, fmt.Errorf("%s %w: %w", o.name(), errUnsound, err)
	}
	return content, nil
}
