package store

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/pki/identity"
)

// An archive has a copy of the ledger's list, as objects in the form of a NoteFile. Each holds what one history listed
// after one revision and up to another, and their union is the list. The replica that writes one signs it with its name.
const (
	// anyListPrefix ends in a version, and listPrefix adds the ledger's founding term.
	anyListPrefix = "list-1-"
	listPrefix    = anyListPrefix + "%020d-"
	// listName goes on with the history, the last revision, and the revision before the first.
	listName = "%s%020d-%020d"
	// listPieces is how many objects are written before one takes the place of them all.
	listPieces = 1000
	// recountEvery bounds how long the loss of one goes unnoticed. A recovery finds the backup's keys only in the list.
	recountEvery   = time.Minute
	recountTimeout = 3 * time.Second
	// Each recount also reads back so many pieces, and so much of each. Commands wait meanwhile.
	readBackPieces, readBackBytes = 8, 4 << 10
)

func historyPrefix(founding uint64, history entry.History) string {
	return fmt.Sprintf(listPrefix+"%020d-", founding, uint64(history))
}

func listPurpose(name string) string { return "archived list " + name }

// A ListArchiver keeps the copy up to date. It is for the leader, and for one goroutine.
//
// Each series of objects begins with the whole list, and each later piece begins where the last one ended. So the newest series
// rests on no certificate but the leader's present one, and a reader sees if a piece is missing from its middle.
type ListArchiver struct {
	Store  *Store
	Fence  *Fence
	Signer *identity.Identity
	// Survey reads the lists of this history and of abandoned ones, and Take returns once the ledger has applied what they add.
	Survey func(context.Context) (*ListSurvey, error)
	Take   func(context.Context, *ListSurvey) error
	// Unsettled is set by Keep while some objects need an operator's ruling.
	Unsettled error

	// The series has these pieces, which end at writtenRev. Nothing was listed between that and keptRev.
	series              listSeries
	pieces              []listPiece
	writtenRev, keptRev uint64
	recountedAt         time.Time
	// readBack counts the pieces that have been read back, in turn.
	readBack int
	// turn is that of the claim under which the last piece was put, and settledIn the last in which settle finished.
	turn, settledIn uint64
	settledAt       time.Time
}

// A listPiece is an object as it was put. Its start has the signature of all of it.
type listPiece struct {
	name  string
	size  int64
	start []byte
}

// overwritten reports whether the archive has something else under the piece's name. A read that fails does not show that.
func (p listPiece) overwritten(ctx context.Context, archive pack.Archive) bool {
	object, size, err := archive.Open(ctx, p.name)
	if err != nil || size != p.size {
		return err == nil
	}
	start, err := pack.ReadStart(object, int64(len(p.start)))
	return err == nil && !bytes.Equal(start, p.start)
}

// A listSeries is what one leader writes in one term, with one certificate.
type listSeries struct {
	prefix, signer string
	term           uint64
}

// Keep adds what the ledger has listed since the last call. Only the ledger that holds the archive may, since a
// rehearsal's changes must never be applied to the real one.
func (a *ListArchiver) Keep(ctx context.Context, term uint64) error {
	s := a.Store
	founding, err := s.Term(1)
	if err != nil {
		return err
	}
	series := listSeries{historyPrefix(founding, s.Applied().History), a.Signer.Self().Fingerprint, term}
	if series != a.series || len(a.pieces) >= listPieces || a.lostAPiece(ctx) {
		*a = ListArchiver{Store: a.Store, Fence: a.Fence, Signer: a.Signer, Survey: a.Survey, Take: a.Take, series: series, recountedAt: time.Now()}
	}
	if len(a.pieces) > 0 && !a.settleDue() {
		if err := a.extend(ctx, nil); err != nil || !a.settleDue() {
			return err
		}
	} else if len(a.pieces) == 0 {
		// A ledger that has listed nothing begins no series, but still settles once it holds the archive.
		if note, _, err := s.NoteAfter(0); err != nil || note.Len() == 0 && (a.settledIn != 0 || a.checkClaim(ctx) != nil) {
			return err
		}
	}
	return a.settle(ctx)
}

// extend adds a piece to the series if one is due, unless it would overwrite one of the named objects.
func (a *ListArchiver) extend(ctx context.Context, spare []string) error {
	note, upTo, err := a.Store.NoteAfter(a.keptRev)
	if err == nil && note.Len() > 0 {
		name := fmt.Sprintf(listName, a.series.prefix, upTo, a.writtenRev)
		if slices.Contains(spare, name) {
			return a.Unsettled
		}
		err = a.put(ctx, name, note, upTo)
	}
	if err == nil {
		a.keptRev = upTo
	}
	return err
}

// lostAPiece looks now and then. A listing that fails shows no loss.
func (a *ListArchiver) lostAPiece(ctx context.Context) bool {
	if len(a.pieces) == 0 || time.Since(a.recountedAt) < recountEvery {
		return false
	}
	a.recountedAt = time.Now()
	ctx, cancel := context.WithTimeout(ctx, recountTimeout)
	defer cancel()
	names, err := a.Store.opts.Archive.List(ctx, a.series.prefix)
	if err == nil && slices.ContainsFunc(a.pieces, func(piece listPiece) bool { return !slices.Contains(names, piece.name) }) {
		return true
	}
	for range min(readBackPieces, len(a.pieces)) {
		a.readBack++
		if a.pieces[a.readBack%len(a.pieces)].overwritten(ctx, a.Store.opts.Archive) {
			return true
		}
	}
	return false
}

func (a *ListArchiver) checkClaim(ctx context.Context) error {
	claim, refusal := a.Fence.CheckClaim(ctx)
	if refusal != nil {
		return refusal
	}
	a.turn = max(claim.Turn, 1)
	return nil
}

func (a *ListArchiver) put(ctx context.Context, name string, note *Note, upTo uint64) error {
	content, err := note.lines()
	if err == nil {
		content, err = a.Signer.Sign(listPurpose(name), content)
	}
	if err == nil {
		err = a.checkClaim(ctx)
	}
	if err != nil {
		return err
	}
	if err := a.Store.opts.Archive.Put(ctx, name, bytes.NewReader(content), int64(len(content))); err != nil {
		return fmt.Errorf("put the list of erasures in the archive: %w", err)
	}
	a.pieces = append(a.pieces, listPiece{name, int64(len(content)), bytes.Clone(content[:min(len(content), readBackBytes)])})
	a.writtenRev = upTo
	return nil
}

// HasArchivedList reports whether an archive has the list of one history of a ledger.
func HasArchivedList(ctx context.Context, archive pack.Archive, founding uint64, history entry.History) (bool, error) {
	names, err := archive.List(ctx, historyPrefix(founding, history))
	return len(names) > 0, err
}
