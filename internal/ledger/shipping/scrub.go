package shipping

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/pki/identity"
)

// Each scrub reads back at most so many objects, and stops once it has read so many bytes or taken so long.
const (
	scrubEvery   = time.Minute
	scrubObjects = 64
	scrubBytes   = 64 << 20
	scrubTime    = 2 * time.Second
)

// scrubbing is the state of scrub, which belongs to Compact's goroutine.
type scrubbing struct {
	due time.Time
	// turns has when each object was last read back, or else a time before it was first listed.
	turns map[object]time.Time
	// sound has those that have been read back.
	sound map[object]bool
	// tags are the store's, as of the last scrub, by name.
	tags map[string]string
}

// scrub reads back the objects of the series in turn, since only that shows one which has rotted. Any that has been overwritten goes
// first. It deletes the first that no replica signed under its name. No recovery could use that,
// and it is then shipped again like any that is lost.
func (w *Writer) scrub(ctx context.Context) error {
	s, began := &w.scrubbing, time.Now()
	if began.Before(s.due) {
		return nil
	}
	s.due = began.Add(scrubEvery)
	listed, err := w.list(ctx)
	if err != nil {
		return err
	}
	due, err := s.choose(ctx, w.leader.Archive, listed.where(func(o object) bool { return o.series == w.series }))
	if err != nil {
		return err
	}
	var read int
	for _, o := range due {
		if read >= scrubBytes || time.Since(began) > scrubTime && read > 0 {
			break
		}
		size, err := w.verify(ctx, o)
		if err != nil && !errors.Is(err, ErrMoved) {
			return err
		}
		read += size
	}
	return nil
}

// readBack returns nil once each of the objects has been seen to be sound. It comes before anything is deleted in their favour.
func (w *Writer) readBack(ctx context.Context, all objects) error {
	for _, o := range all.where(func(o object) bool { return !w.scrubbing.sound[o] }) {
		if _, err := w.verify(ctx, o); err != nil {
			return err
		}
	}
	return nil
}

// signers are as in a recovery, where a replica's signature outlasts its certificate.
func (l Leader) signers() identity.Signers {
	return identity.Signers{Authorities: l.Signer.Trusted(), Revoked: func(string) bool { return false }}
}

// verify reads an object back, and deletes it if it is unsound.
func (w *Writer) verify(ctx context.Context, o object) (size int, _ error) {
	reading, cancel := context.WithTimeout(ctx, alone.timeout(pieceBytes))
	defer cancel()
	sealed, err := readSigned(reading, w.leader.Archive, w.leader.signers(), o)
	if errors.Is(err, errUnsound) {
		return 0, w.dropUnsound(ctx, o, err)
	} else if err != nil {
		return 0, err
	}
	w.scrubbing.turns[o] = time.Now()
	w.scrubbing.sound[o] = true
	return len(sealed), nil
}

// choose is next, once each object whose tag has changed since the last scrub is at the head of the queue.
func (s *scrubbing) choose(ctx context.Context, archive pack.Archive, listed objects) (objects, error) {
	tags, err := pack.Tags(ctx, archive, prefix)
	if err != nil {
		return nil, fmt.Errorf("list the backup: %w", err)
	}
	for _, o := range listed {
		if before, known := s.tags[o.name()]; known && tags[o.name()] != before {
			s.turns[o] = time.Time{}
			delete(s.sound, o)
		}
	}
	s.tags = tags
	return s.next(listed), nil
}

// next returns those that have waited longest. Among equals the furthest come first, since the backup's age rests on them.
func (s *scrubbing) next(listed objects) objects {
	there := setOf(listed)
	maps.DeleteFunc(s.turns, func(o object, _ time.Time) bool { return !there[o] })
	maps.DeleteFunc(s.sound, func(o object, _ bool) bool { return !there[o] })
	for _, o := range listed {
		if _, known := s.turns[o]; !known { // New ones join the queue, so that they cannot keep old ones from their turn.
			s.turns[o] = s.due.Add(-2 * scrubEvery)
		}
	}
	slices.SortFunc(listed, func(a, b object) int {
		return cmp.Or(s.turns[a].Compare(s.turns[b]), cmp.Compare(b.last, a.last))
	})
	return listed[:min(len(listed), scrubObjects)]
}

// dropUnsound returns the damage, so that it is reported. The next Compact looks for more, and then for what is missing.
func (w *Writer) dropUnsound(ctx context.Context, o object, damage error) error {
	if err := w.checkSeries(ctx); err != nil {
		return err
	}
	if err := w.leader.Archive.Delete(ctx, o.name()); err != nil {
		return errors.Join(damage, err)
	}
	delete(w.scrubbing.sound, o)
	w.scrubbing.due = time.Now()
	w.compaction.sweptAt = time.Time{}
	_, err := w.list(ctx)
	return errors.Join(fmt.Errorf("%w: it is put there again", damage), err)
}
