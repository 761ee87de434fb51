package store

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
)

const releasedNote = `{"version":1,"founding":"5","removals":[{"id":"old","tenant":"north","up_to":1,"at_ms":1}]}` + "\n"

func TestAListThatWasAppendedToStandsOnlyForItsOwnReplica(t *testing.T) {
	appended := Note{Founding: 5, Replicas: []string{"l2"}, List: entry.List{Removals: []entry.Removal{{ID: "of l2", Tenant: "north"}}}}
	keeper := NoteKeeper{FS: vfs.NewMem(), Path: "/note", Replica: "l1"}
	require.NoError(t, disklog.WriteFile(keeper.FS, keeper.Path, []byte(linesOf(t, Note{Founding: 5, Replicas: []string{"l1"}}, appended))))
	_, err := keeper.Keep(growing{&Note{Founding: 5}})
	require.NoError(t, err)
	read, err := ReadNote(keeper.FS, keeper.Path)
	require.NoError(t, err)
	require.Equal(t, []any{[]string{"l1"}, appended.Removals}, []any{read.Replicas, read.Removals})
}

func TestTheNoteIsAppendedToAndIsDurable(t *testing.T) {
	disk, made := vfs.NewCrashableMem(), 0
	require.NoError(t, disklog.WriteFile(disk, "/note", []byte(releasedNote+`{"version":2,"fou`)))
	keeper := NoteKeeper{Path: "/note", Replica: "l1", FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate {
			made++
		}
		return nil
	}))}
	own := &Note{Founding: 5}
	for n := range 50 {
		own.Removals = append(own.Removals, entry.Removal{ID: fmt.Sprint(n), Tenant: "north"})
		_, err := keeper.Keep(growing{own})
		require.NoError(t, err)
		read, err := ReadNote(disk.CrashClone(vfs.CrashCloneCfg{}), "/note")
		require.NoError(t, err)
		require.Equal(t, []any{"old", own.Removals, []string{"l1"}}, []any{read.Unchecked[0].ID, read.Removals, read.Replicas})
	}
	require.Equal(t, 1, made)
	require.ErrorContains(t, keeper.Readable(), "no checksum")
	require.ErrorIs(t, keeper.Add(&Note{Founding: 6}), ErrOtherLedger)

	for _, spoilt := range []string{"damaged\n", strings.Replace(releasedNote, `"5"`, `"6"`, 1)} {
		require.NoError(t, disklog.WriteFile(disk, "/note", []byte(spoilt)))
		aside, err := keeper.Keep(growing{own})
		require.NoError(t, err)
		kept, err := disklog.ReadFile(disk, aside)
		require.NoError(t, err)
		read, err := ReadNote(disk, "/note")
		require.NoError(t, err)
		require.Equal(t, []any{spoilt, own.Removals}, []any{string(kept), read.Removals})
	}
}

// growing stands for a store in which each removal has its own revision.
type growing struct{ all *Note }

func (g growing) NoteAfter(rev uint64) (*Note, uint64, error) {
	return &Note{Founding: g.all.Founding, List: entry.List{Removals: g.all.Removals[rev:]}}, uint64(len(g.all.Removals)), nil
}

func decodeNote(content []byte) (*Note, error) {
	var reader noteReader
	err := reader.read("", content)
	return reader.union(), err
}

func linesOf(tb testing.TB, notes ...Note) (all string) {
	tb.Helper()
	for _, note := range notes {
		lines, err := note.lines()
		require.NoError(tb, err)
		all += string(lines)
	}
	return all
}

var (
	erasure = entry.Removal{ID: "a", Tenant: "shop2", Subject: entry.SubjectHash("shop2", "alice"), UpTo: 4, AtMs: 9}
	revoked = entry.Lasting{ID: "b", What: "revoked a key", After: 7, Writes: []entry.Write{{Key: "apikey/1", Value: []byte("x")}, {Key: "node/v1"}}}
)

func TestNotesThatArePutTogetherAreTheirUnion(t *testing.T) {
	one := linesOf(t, Note{Founding: 5, List: entry.List{Removals: []entry.Removal{erasure}}})
	other := linesOf(t, Note{Founding: 5, Replicas: []string{"l2"}, List: entry.List{Lasting: []entry.Lasting{revoked}}})
	read, err := decodeNote([]byte("\ufeff" + one + "\r\n" + one + strings.ReplaceAll(other, `,"`, ",\r\n  \"")))
	require.NoError(t, err)
	require.Equal(t, &Note{Founding: 5, Replicas: []string{"l2"}, List: entry.List{Removals: []entry.Removal{erasure}, Lasting: []entry.Lasting{revoked}}}, read)
	for _, refused := range []string{"", one[:40], one + other[:40] + "\n" + other, one + linesOf(t, Note{Founding: 6})} {
		_, err := decodeNote([]byte(refused))
		require.Error(t, err, refused)
	}
}

func TestNoFlippedBitChangesWhatAListApplies(t *testing.T) {
	whole := linesOf(t, Note{Founding: 5, Replicas: []string{"l1"}, List: entry.List{Removals: []entry.Removal{erasure}}},
		Note{Founding: 5, List: entry.List{Lasting: []entry.Lasting{revoked}}})
	for bit := range 8 * len(whole) {
		flipped := []byte(whole)
		flipped[bit/8] ^= 1 << (bit % 8)
		if read, err := decodeNote(flipped); err == nil { // What is not applied is at least reported.
			require.Equal(t, []entry.Removal{erasure}, append(read.Removals, read.Unchecked...), string(flipped))
			require.Equal(t, []entry.Lasting{revoked}, read.Lasting, string(flipped))
		}
	}
}

func TestARemovalWithNoChecksumNeedsTwoReplicasThatAgree(t *testing.T) {
	released := func(replica, tenant string) string {
		return `{"version":2,"founding":"5","replicas":["` + replica + `"],"removals":[]}` + "\n" +
			`{"version":2,"founding":"5","removals":[{"id":"a","tenant":"` + tenant + `","up_to":4,"at_ms":1}]}` + "\n"
	}
	tenants := func(removals []entry.Removal) (names string) {
		for _, r := range removals {
			names += r.Tenant
		}
		return names
	}
	for content, want := range map[string][2]string{
		released("l1", "shop2"):                                                     {"", "shop2"},
		released("l1", "shop2") + released("l1", "shop2"):                           {"", "shop2"},
		released("l1", "shop2") + released("l2", "shop2"):                           {"shop2", ""},
		released("l1", "shop3") + released("l2", "shop2") + released("l3", "shop2"): {"shop2", "shop3"},
	} {
		read, err := decodeNote([]byte(content))
		require.NoError(t, err)
		require.Equal(t, want, [2]string{tenants(read.Removals), tenants(read.Unchecked)}, content)
	}
}

func FuzzNote(f *testing.F) {
	f.Add([]byte(releasedNote + releasedNote[:30]))
	f.Add([]byte(linesOf(f, Note{Founding: 5, List: entry.List{Removals: []entry.Removal{erasure}, Lasting: []entry.Lasting{revoked}}})))
	f.Fuzz(func(t *testing.T, content []byte) {
		if note, err := decodeNote(content); err == nil {
			lines := linesOf(t, *note)
			again, err := decodeNote([]byte(lines))
			require.NoError(t, err)
			require.Equal(t, lines, linesOf(t, *again))
		}
	})
}

func TestALongListIsNotReadAtEachChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		opened, own := 0, &Note{Founding: 5}
		keeper := NoteKeeper{Path: "/note", Replica: "l1", FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpOpen && op.Path == "/note" {
				opened++
			}
			return nil
		}))}
		readsFor := func(changes int) int {
			opened = 0
			for range changes {
				own.Removals = append(own.Removals, entry.Removal{ID: fmt.Sprint(len(own.Removals)), Tenant: "north"})
			}
			_, err := keeper.Keep(growing{own})
			require.NoError(t, err)
			return opened
		}
		readsFor(1)
		whileShort := readsFor(10_000)
		require.Equal(t, whileShort-1, readsFor(1))
		time.Sleep(2 * readBackEvery)
		require.Equal(t, whileShort, readsFor(1))
	})
}
