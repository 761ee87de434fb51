package store

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/consensus"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/pack/packtest"
)

// A forcedLedger is a replica whose first history can be moved aside, and lost in a force.
type forcedLedger struct {
	*Store
	t      *testing.T
	disk   vfs.FS
	term   uint64
	timeMs int64
	saved  []string
}

func newForcedLedger(t *testing.T, archive pack.Archive) *forcedLedger {
	t.Helper()
	l := &forcedLedger{t: t, disk: vfs.NewMem(), term: 1, timeMs: 1e6}
	l.Store = mustOpenSmall(t, l.disk, archive)
	t.Cleanup(func() { require.NoError(t, l.Close()) })
	return l
}

func (l *forcedLedger) commit(c entry.Command) {
	e := &raftpb.Entry{Term: new(l.term), Index: new(l.Applied().Index + 1), Data: c.Append(nil)}
	require.NoError(l.t, l.Write([]consensus.Write{{Entries: []*raftpb.Entry{e}, Commit: e.GetIndex()}}))
	require.NoError(l.t, l.ApplyUpTo(e.GetIndex()))
}

// save takes verdicts that are named by a subject, a space and a label.
func (l *forcedLedger) save(kind entry.Kind, names ...string) {
	for _, name := range names {
		l.saved, l.timeMs = append(l.saved, name), l.timeMs+1
		p := proposal(l.timeMs, uint64(len(l.saved)), strings.Fields(name)[0])
		p.Body, p.CatalogRev = []byte(name), l.Applied().Rev
		c := saves(l.timeMs, p)
		c.Kind = kind
		l.commit(c)
	}
}

func (l *forcedLedger) put(kv entry.KV) {
	l.timeMs++
	var id entry.TxnID
	copy(id[:], fmt.Sprint(l.timeMs))
	l.commit(entry.Command{Kind: entry.KindTxn, TimeMs: l.timeMs, Payload: entry.Txn{Put: []entry.KV{kv}}.Append(nil, id)})
}

func (l *forcedLedger) remove(r entry.Removal) {
	kv, err := r.KV()
	require.NoError(l.t, err)
	l.put(kv)
}

// wait lets the next pass pack all that came before the latest removal.
func (l *forcedLedger) wait() {
	for range 4 {
		l.timeMs += removalGapMs
		l.commit(saves(l.timeMs))
	}
}

func (l *forcedLedger) purge(r entry.Removal) { require.NoError(l.t, l.tryPurge(r)) }

func (l *forcedLedger) tryPurge(r entry.Removal) error {
	l.remove(r)
	l.wait()
	return shrink(l.t.Context(), l.Store)
}

const laterHistory = entry.History(18e11)

func (l *forcedLedger) force() (aside string) {
	require.NoError(l.t, l.Close())
	aside, err := MoveAside(l.disk, "/", 1)
	require.NoError(l.t, err)
	l.Store = mustOpenSmall(l.t, l.disk, l.opts.Archive)
	l.commit(saves(l.timeMs)) // No force changes the term of the first entry.
	l.term = laterHistory.FirstTerm()
	l.commit(saves(l.timeMs))
	return aside
}

func (l *forcedLedger) left() []string {
	return l.leftIn(packtest.Stored{}.AddFolder(l.t, l.disk, "/"))
}

func (l *forcedLedger) leftIn(stored packtest.Stored) []string {
	return slices.DeleteFunc(slices.Clone(l.saved), func(name string) bool {
		inCatalog := base64.StdEncoding.AppendEncode(nil, []byte(name))
		return len(stored.Holding([]byte(name)))+len(stored.Holding(inCatalog)) == 0
	})
}

// spoil changes the last byte of some text, in each file of a folder that has it.
func (l *forcedLedger) spoil(dir, text string) {
	for _, name := range list(l.t, l.disk, dir) {
		content, err := disklog.ReadFile(l.disk, dir+"/"+name)
		require.NoError(l.t, err)
		require.NoError(l.t, disklog.WriteFile(l.disk, dir+"/"+name, bytes.ReplaceAll(content, []byte(text), []byte(text[:len(text)-1]+"?"))))
	}
}

func erasureOf(subject string, upTo uint64) entry.Removal {
	return entry.Removal{ID: fmt.Sprintf("%x", subject), Tenant: "north", Subject: entry.SubjectHash("north", subject), UpTo: upTo}
}

func TestARemovalTakesOnlyItsOwnVerdictsFromFilesThatWereMovedAside(t *testing.T) {
	t.Parallel()
	l := newForcedLedger(t, nil)
	l.save(entry.KindUnconfirmedSave, "ann unconfirmed", "bob unconfirmed")
	l.save(entry.KindSave, "ann packed", "bob packed")
	l.purge(erasureOf("nobody", 2))
	require.NotEmpty(t, l.Snapshot().Packs)
	l.put(entry.KV{Key: "server", Value: []byte("ann enrolled")})
	l.saved = append(l.saved, "ann enrolled")
	l.save(entry.KindSave, "ann logged", "ann spoilt!", "bob logged")
	cutOff := l.timeMs + 1
	l.save(entry.KindSave, "bob young")
	l.spoil(l.force()+"/log", "ann spoilt!")
	l.saved[slices.Index(l.saved, "ann spoilt!")] = "ann spoilt"
	all := l.left()
	require.Equal(t, l.saved, all)

	l.remove(erasureOf("ann", laterHistory.Floor()))
	l.wait()
	l.pack(t)
	require.NoError(t, l.Tidy(t.Context()))
	recovering := l.NewPurger(new(sync.Mutex), func() (entry.History, bool) { return founding, false })
	require.ErrorIs(t, recovering.Purge(t.Context()), ErrBehind)
	require.Equal(t, all, l.left())
	require.NoError(t, shrink(t.Context(), l.Store))
	require.Equal(t, []string{"bob unconfirmed", "bob packed", "bob logged", "bob young"}, l.left())

	l.purge(entry.Removal{ID: "expiry", Tenant: "north", WholeUpTo: 2, KeptFromMs: cutOff})
	require.Equal(t, []string{"bob young"}, l.left())
}

func TestAVerdictThatCameAfterItsSubjectsErasureStaysAside(t *testing.T) {
	t.Parallel()
	for _, packed := range []bool{false, true} {
		l, erasure := newForcedLedger(t, nil), erasureOf("ann", 1)
		l.save(entry.KindSave, "ann before")
		if packed {
			l.purge(erasure)
		} else {
			l.remove(erasure)
		}
		l.save(entry.KindSave, "ann after")
		l.force()
		l.purge(erasure)
		require.Equal(t, []string{"ann after"}, l.left())
		l.purge(erasureOf("nobody", laterHistory.Floor()))
		require.Equal(t, []string{"ann after"}, l.left())
		erasure.ID, erasure.UpTo = "again", laterHistory.Floor()
		l.purge(erasure)
		require.Empty(t, l.left())
	}
}

func TestSegmentsThatWereSetAsideArePurged(t *testing.T) {
	t.Parallel()
	l := newForcedLedger(t, nil)
	l.save(entry.KindSave, "ann lost", "bob lost")
	aside := l.force()
	for _, name := range list(t, l.disk, aside+"/log") {
		require.NoError(t, l.disk.Rename(aside+"/log/"+name, "/log/"+name+".aside"))
	}
	require.NoError(t, l.disk.RemoveAll(aside))
	l.purge(erasureOf("ann", laterHistory.Floor()))
	require.Equal(t, []string{"bob lost"}, l.left())
	l.purge(erasureOf("bob", laterHistory.Floor()))
	require.Empty(t, l.left())
}

func TestNoDamageToAPackThatWasMovedAsideHoldsUpAnErasure(t *testing.T) {
	t.Parallel()
	l := newForcedLedger(t, nil)
	l.save(entry.KindSave, "ann packed", "bob packed")
	l.purge(erasureOf("nobody", 2))
	info := l.Snapshot().Packs[0]
	whole, err := disklog.ReadFile(l.disk, l.packs.Path(&info))
	require.NoError(t, err)
	due := []entry.Removal{erasureOf("ann", 2)}
	purge, kept := pack.Purge{Removals: pack.NewRemovals(due), Due: due}, 0
	for at := range whole {
		content := bytes.Clone(whole)
		content[at] ^= 1
		purged, stale, err := purge.Salvage(t.Context(), info.Name(), bytes.NewReader(content), int64(len(content)))
		require.NoError(t, err)
		require.True(t, stale)
		if len(purged) > 0 {
			r, err := pack.Open(bytes.NewReader(purged), int64(len(purged)), &info)
			require.NoError(t, err)
			if verdicts, err := r.Read(0); err == nil {
				require.Equal(t, []string{"", "bob"}, []string{verdicts[0].Subject, verdicts[1].Subject})
				kept++
			}
		}
	}
	require.Positive(t, kept)
}

func TestAnExpiryThatWasCutDownStillReachesStrayPacks(t *testing.T) {
	t.Parallel()
	for upTo, left := range map[uint64][]string{
		1:                           {"bob lost"},
		laterHistory.Floor() + 1000: {"ann lost", "bob lost"}, // Any replica's newest pack may have such numbers.
	} {
		archive := new(packtest.Archive)
		l := newForcedLedger(t, archive)
		l.save(entry.KindSave, "ann lost", "bob lost")
		l.purge(erasureOf("nobody", 2))
		require.NoError(t, l.disk.RemoveAll(l.force()))
		err := l.tryPurge(entry.Removal{ID: "expiry", Tenant: "north", WholeUpTo: upTo})
		if upTo == 1 {
			require.NoError(t, err)
		} else {
			require.ErrorIs(t, err, pack.ErrKept, "what stays must not count as purged")
		}
		require.Equal(t, left, l.leftIn(packtest.Stored{}.AddArchive(t, archive)))
	}
}

// A ledger whose numbers jumped while all clocks were ahead is lost, and then an erasure of it comes on a late list.
func TestAnErasureThatWasCutDownIsNotPurgedWhileItsVerdictsAreStored(t *testing.T) {
	t.Parallel()
	eraseLate := func(archive pack.Archive) *forcedLedger {
		l := newForcedLedger(t, archive)
		l.startAt(aheadMs)
		l.save(entry.KindSave, "ann ahead", "bob ahead")
		erasure := l.removalOfAll()["erasure"]
		l.purge(erasureOf("nobody", erasure.UpTo))
		l.timeMs = recoveredMs
		l.force()
		l.startAt(recoveredMs)
		l.save(entry.KindSave, "ann restored")
		require.NotZero(t, l.takeLate(erasure).WholeUpTo)
		l.wait()
		return l
	}
	t.Run("moved aside", func(t *testing.T) {
		l := eraseLate(nil)
		require.NoError(t, shrink(t.Context(), l.Store))
		require.Equal(t, []string{"bob ahead", "ann restored"}, l.left())
	})
	t.Run("in a stray pack", func(t *testing.T) {
		archive := new(packtest.Archive)
		l := eraseLate(archive)
		require.ErrorIs(t, shrink(t.Context(), l.Store), pack.ErrKept)
		listed, err := pack.ListVersions(t.Context(), archive)
		require.NoError(t, err)
		for _, stray := range pack.Unnamed(listed, l.Snapshot().Packs) {
			require.NoError(t, archive.Delete(t.Context(), stray.Name()))
		}
		require.NoError(t, shrink(t.Context(), l.Store))
		require.Equal(t, []string{"ann restored"}, l.unremoved())
	})
}
