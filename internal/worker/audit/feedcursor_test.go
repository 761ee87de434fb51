package audit

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger"
)

// numbered is a log that has the verdicts with those numbers.
type numbered struct {
	Ledger
	seqs  []uint64
	floor uint64
}

func (l numbered) Read(_ context.Context, q ledger.Query) (ledger.Page, error) {
	if i := slices.IndexFunc(l.seqs, func(seq uint64) bool { return seq > q.After }); i >= 0 {
		return ledger.Page{Saved: []ledger.Saved{{Seq: l.seqs[i]}}}, nil
	}
	return ledger.Page{}, nil
}

// follow returns the verdicts that a reader gets, a page for each, and moves its cursor.
func (l numbered) follow(t *testing.T, text *string) (got []uint64) {
	t.Helper()
	cursor, err := parseCursor(*text)
	require.NoError(t, err)
	cursor, err = cursor.fitTo(t.Context(), l, "a", ledger.Head{Seq: slices.Max(l.seqs), Floor: l.floor})
	require.NoError(t, err)
	for _, seq := range l.seqs {
		if seq > cursor.seq {
			got, cursor = append(got, seq), cursor.passing(seq, l.floor)
		}
	}
	*text = cursor.String()
	return got
}

func TestTheFeedGivesVerdictsThatALaterRestoreBringsBack(t *testing.T) {
	for _, jumps := range []uint64{1, mostJumps, 3 * mostJumps} {
		cursor, log := "2.0.0.7", numbered{seqs: []uint64{1}}
		log.follow(t, &cursor)
		for range jumps {
			log.floor += 100
			assert.Empty(t, log.follow(t, &cursor), "a jump that loses nothing repeats nothing")
			log.seqs = append(log.seqs, log.floor+1, log.floor+2)
			assert.Len(t, log.follow(t, &cursor), 2)
		}
		log.seqs, log.floor = log.seqs[:len(log.seqs)-1], 5000
		assert.Empty(t, log.follow(t, &cursor), "nor does a restore that only loses the newest")
		assert.Equal(t, []uint64{2, 3, 6001}, numbered{seqs: []uint64{1, 2, 3, 6001}, floor: 6000}.follow(t, &cursor))
	}
}

func TestTheFeedRefusesACursorFromBeyondItsLog(t *testing.T) {
	_, err := feedCursor{seq: 101}.fitTo(t.Context(), nil, "a", ledger.Head{Seq: 5, Floor: 100})
	require.ErrorIs(t, err, errForeignCursor)
	for _, text := range []string{"", "1.2", "1.2.3.4", "2.2.3", "2.2.3.0", "2.9.3.4.5", "2.9.3.4.5.10", "1.02.3", "3.2.3.4", "1.18446744073709551615.3"} {
		_, err := parseCursor(text)
		assert.Error(t, err, text)
	}
}

func TestAnErasureInTheFeedCoversWhatTheLedgersDoes(t *testing.T) {
	removal := &ledger.Removal{Subject: [32]byte{1}, UpTo: 5, LostUpTo: 100, KeptFromMs: 2000}
	erasure := subjectRefs("salt").erasures([]*ledger.Removal{removal})[0]
	for _, seq := range []uint64{5, 6, 100, 101} {
		for _, savedMs := range []int64{1999, 2000} {
			assert.Equal(t, removal.Covers(seq, savedMs), erasure.Covers(seq, savedMs), "%d at %d", seq, savedMs)
		}
	}
}
