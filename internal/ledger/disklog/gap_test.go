package disklog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// written returns a log of six entries in two segments, each written knowing that the one before is committed.
func written(t *testing.T) (l *Log, entries []*raftpb.Entry, places []Place) {
	t.Helper()
	l, _ = reopen(t, vfs.NewMem())
	for index := range uint64(6) {
		e := numbered(index+1, bytes.Repeat([]byte{byte(index + 1)}, 7000))
		at, err := l.Append([]*raftpb.Entry{e}, index)
		require.NoError(t, errors.Join(err, l.Sync()))
		entries, places = append(entries, e), append(places, at[0])
	}
	return l, entries, places
}

func findGap(t *testing.T, l *Log) *GapError {
	t.Helper()
	_, err := Open(l.fs, l.dir, 0).Replay(Start, entry.Position{}, func(*raftpb.Entry, uint64, Place) error { return nil })
	gap, damaged := errors.AsType[*GapError](err)
	require.True(t, damaged || err == nil, err)
	return gap
}

func TestAnyBadBitIsAGapThatACopyFills(t *testing.T) {
	for victim := range 6 {
		for _, offset := range []uint32{0, 9, 20, frameHeader - 1, frameHeader, frameHeader + 6999} {
			l, entries, places := written(t)
			at, b := Place{places[victim].Segment, places[victim].Offset + offset}, make([]byte, 1)
			require.NoError(t, l.ReadAt(b, at))
			require.NoError(t, l.overwrite([]byte{b[0] ^ 4}, at))

			gap := findGap(t, l)
			require.NotNil(t, gap, "byte %d of entry %d is taken for a torn write", offset, victim+1)
			from, to := gap.Wanted()
			require.False(t, gap.Fits([]*raftpb.Entry{numbered(from, []byte("another"))}))
			require.Nil(t, gap.Beyond(from, to))
			if victim < 5 {
				require.Len(t, gap.Beyond(uint64(victim)+2, entry.Position{Term: 1, Index: 6}), 5-victim)
			} else if offset < frameHeader {
				require.False(t, gap.Fits(entries[from-1:]), "nothing shows which entry ended the log")
				continue
			}
			require.NoError(t, gap.Fill(entries[from-1:to.Index]))
			_, seen := reopen(t, l.fs)
			require.Len(t, seen, 6)
		}
	}
}

func TestZerosAreATornWriteOnlyIfNothingShowsThemSynced(t *testing.T) {
	for victim, torn := range map[int]bool{3: false, 5: true} {
		l, _, places := written(t)
		require.NoError(t, l.overwrite(make([]byte, 2*sector), places[victim].Data(100)))
		require.NotNil(t, findGap(t, l), "the seal shows them synced")
		require.NoError(t, l.overwrite(make([]byte, sealSize), Place{l.end.Segment, sealOffset(l.end.Offset)}))
		require.Equal(t, torn, findGap(t, l) == nil)
	}
}

func TestATornWriteOfCommittedEntriesIsNoDamage(t *testing.T) {
	l, _ := reopen(t, vfs.NewMem())
	var entries []*raftpb.Entry
	for index := range uint64(3) {
		entries = append(entries, numbered(index+1, bytes.Repeat([]byte{1}, 2000)))
	}
	places, err := l.Append(entries, 3)
	require.NoError(t, errors.Join(err, l.Sync()))
	require.NoError(t, l.overwrite(make([]byte, sealSize), Place{l.end.Segment, sealOffset(l.end.Offset)}))
	require.NoError(t, l.overwrite(make([]byte, 2*sector), places[1].Data(100)))
	require.Nil(t, findGap(t, l))
}

func TestZerosAcrossSeveralFramesAreFilledAtOnce(t *testing.T) {
	l, entries, places := written(t)
	require.NoError(t, l.overwrite(make([]byte, 8000), places[0]))
	gap := findGap(t, l)
	from, to := gap.Wanted()
	require.NoError(t, gap.Fill(entries[from-1:to.Index]))
	require.Nil(t, findGap(t, l))
}

func TestAMissingSegmentIsAGap(t *testing.T) {
	l, _, _ := written(t)
	require.NoError(t, l.nextSegment())
	require.NoError(t, l.fs.Remove(l.path(2)))
	require.NotNil(t, findGap(t, l))
}

// Releases up to 0.3.0 wrote no seal and no frame with afterSync, so only a later frame's commit index shows a sync.
func TestZerosInAnOlderSegmentAreATornWriteOnlyIfNothingShowsThemCommitted(t *testing.T) {
	for victim, torn := range map[int]bool{3: false, 5: true} {
		l, entries, places := written(t)
		for i, e := range entries {
			require.NoError(t, l.overwrite(AppendFrame(nil, e, uint64(i)), places[i]))
			header := make([]byte, segmentHeader-4)
			require.NoError(t, l.ReadAt(header, Place{Segment: places[i].Segment}))
			copy(header, magicV1)
			require.NoError(t, l.overwrite(binary.BigEndian.AppendUint32(header, Checksum(header)), Place{Segment: places[i].Segment}))
		}
		require.NoError(t, l.overwrite(make([]byte, sealSize), Place{l.end.Segment, sealOffset(l.end.Offset)}))
		require.NoError(t, l.overwrite(make([]byte, 2*sector), places[victim].Data(100)))
		require.Equal(t, torn, findGap(t, l) == nil)
	}
}
