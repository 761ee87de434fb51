package store

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/protocol/redaction"
)

// aheadMs is when most replicas started together, by clocks that were all a year ahead.
const aheadMs = recoveredMs + yearMs

// newLedgerOfOneVerdict returns what the first backup holds.
func newLedgerOfOneVerdict(t *testing.T) *forcedLedger {
	t.Helper()
	l := newForcedLedger(t, nil)
	l.startAt(recoveredMs - 1000)
	l.save(entry.KindSave, "ann kept")
	return l
}

// startAt starts most replicas together, so that the numbers jump.
func (l *forcedLedger) startAt(timeMs int64) {
	l.timeMs = timeMs
	l.commit(epochAt(timeMs, entry.Epoch{ID: uint64(timeMs), AfterLoss: true}))
}

func (l *forcedLedger) restoreAt(timeMs int64) {
	l.term = entry.History(timeMs).FirstTerm()
	l.startAt(timeMs)
}

// removalOfAll returns an erasure of ann and an expiry, each up to the head.
func (l *forcedLedger) removalOfAll() map[string]entry.Removal {
	head, err := l.Head("north")
	require.NoError(l.t, err)
	erasure := erasureOf("ann", head.Seq)
	erasure.AtMs, erasure.MadeIn = l.timeMs+1, head.History()
	expiry := entry.Removal{ID: "late", Tenant: "north", UpTo: head.Seq, Chain: head.Chain, AtMs: l.timeMs + 1, MadeIn: head.History()}
	return map[string]entry.Removal{"erasure": erasure, "expiry": expiry}
}

// takeLate applies a list of one removal, and returns that as this ledger lists it.
func (l *forcedLedger) takeLate(r entry.Removal) entry.Removal {
	missing, err := l.Missing(&Note{Founding: 1, List: entry.List{Removals: []entry.Removal{r}}})
	require.NoError(l.t, err)
	require.Len(l.t, missing.Removals, 1)
	l.remove(missing.Removals[0])
	return missing.Removals[0]
}

func (l *forcedLedger) unremoved() (names []string) {
	page, err := l.Read(entry.Query{Tenant: "north"})
	require.NoError(l.t, err)
	for _, v := range page.Saved {
		if !redaction.Is(v.Body) {
			names = append(names, string(v.Body))
		}
	}
	return names
}

func TestALateRemovalCoversNoVerdictOfALaterHistory(t *testing.T) {
	t.Parallel()
	jumped := func(t *testing.T) *forcedLedger {
		t.Helper()
		l := newLedgerOfOneVerdict(t)
		l.startAt(aheadMs)
		l.save(entry.KindSave, "ann ahead")
		return l
	}
	lost := jumped(t)
	lost.startAt(aheadMs + yearMs)
	lost.save(entry.KindSave, "ann further ahead")
	for kind, removal := range lost.removalOfAll() {
		for backup, open := range map[string]func(*testing.T) *forcedLedger{"before the jump": newLedgerOfOneVerdict, "after it": jumped} {
			t.Run(kind+", with a backup from "+backup, func(t *testing.T) {
				l := open(t)
				kept, err := l.Head("north")
				require.NoError(t, err)
				l.restoreAt(recoveredMs)
				l.save(entry.KindSave, "ann restored")
				l.restoreAt(recoveredMs + 1000)
				l.save(entry.KindSave, "ann restored again")
				listed := l.takeLate(removal)
				l.save(entry.KindSave, "ann after the list")
				require.Equal(t, []string{"ann restored", "ann restored again", "ann after the list"}, l.unremoved())
				if removal.Expiry() {
					require.Equal(t, []any{kept.Seq, kept.Chain}, []any{listed.UpTo, listed.Chain})
				}

				back := jumped(t)
				back.startAt(aheadMs + yearMs)
				back.save(entry.KindSave, "ann further ahead")
				back.restoreAt(recoveredMs + 2000)
				back.save(entry.KindSave, "ann latest")
				back.takeLate(listed)
				require.Equal(t, []string{"ann latest"}, back.unremoved(), "a further restore brought the lost verdicts back")
			})
		}
	}
}

func TestALateRemovalCoversTheVerdictsOfItsOwnHistory(t *testing.T) {
	t.Parallel()
	restored := func() *forcedLedger {
		l := newLedgerOfOneVerdict(t)
		l.restoreAt(recoveredMs)
		l.save(entry.KindSave, "ann restored")
		return l
	}
	lost := restored()
	lost.startAt(aheadMs)
	lost.save(entry.KindSave, "ann ahead")
	for kind, removal := range lost.removalOfAll() {
		l := restored()
		l.restoreAt(recoveredMs + 1000)
		l.save(entry.KindSave, "ann latest")
		l.takeLate(removal)
		require.Equal(t, []string{"ann latest"}, l.unremoved(), kind)

		removal.MadeIn = 0
		l = restored()
		l.takeLate(removal)
		require.Empty(t, l.unremoved(), "an %s that names no history goes by its numbers", kind)
	}
}

func TestALateExpiryIsNotCutOnAReadThatFailed(t *testing.T) {
	t.Parallel()
	lost := newLedgerOfOneVerdict(t)
	lost.startAt(aheadMs)
	lost.save(entry.KindSave, "ann ahead")
	expiry := lost.removalOfAll()["expiry"]
	expiry.MadeIn = 0 // as at cluster version 1
	expiry.AtMs = recoveredMs - 1

	archive := new(packtest.Archive)
	l := newForcedLedger(t, archive)
	l.startAt(recoveredMs - 1000)
	l.save(entry.KindSave, "ann kept")
	l.restoreAt(recoveredMs)
	l.save(entry.KindSave, "ann restored")
	for saved := l.Applied().Index; l.Snapshot().Index < saved; {
		l.timeMs += 60_000
		l.commit(saves(l.timeMs))
		if l.Snapshot().Index == 0 {
			_, err := pack.Claim{Turn: 1, History: recoveredMs}.Make(t.Context(), archive)
			require.NoError(t, errors.Join(err, pack.EnsureHolder(t.Context(), archive, 1)))
		}
		require.NoError(t, shrinkIn(t.Context(), l.Store, recoveredMs))
	}
	archive.Fault.Store(new(func(context.Context) error { return errors.New("the bucket is down") }))
	missing, err := l.Missing(&Note{Founding: 1, List: entry.List{Removals: []entry.Removal{expiry}}})
	require.NoError(t, err)
	require.Empty(t, missing.Removals)
	archive.Fault.Store(nil)
	l.takeLate(expiry)
	require.Equal(t, []string{"ann restored"}, l.unremoved())
}
