package disklog

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// contested is a log whose leaders often replaced each other's entries with others of the same size.
type contested struct {
	*Log
	// versions has what the log held after each write. A peer may have any of them.
	versions [][]*raftpb.Entry
	// writes has the places of each write's frames.
	writes [][]Place
}

func newContested(t *testing.T, random *rand.Rand, size int) *contested {
	t.Helper()
	c := new(contested)
	c.Log, _ = reopen(t, vfs.NewMem())
	var log []*raftpb.Entry
	for term := uint64(1); len(c.writes) < 6; {
		if len(log) > 0 && random.IntN(2) == 0 {
			term, log = term+1, slices.Clone(log[:len(log)-random.IntN(min(len(log), 2)+1)])
		}
		kept := len(log)
		for range 1 + random.IntN(3) {
			log = append(log, &raftpb.Entry{Index: new(uint64(len(log) + 1)), Term: new(term), Data: bytes.Repeat([]byte{byte(term)}, size)})
		}
		places, err := c.Append(log[kept:], uint64(len(log))) // as a replica that catches up does
		require.NoError(t, errors.Join(err, c.Sync()))
		c.versions, c.writes = append(c.versions, log), append(c.writes, places)
	}
	return c
}

func positions(log []*raftpb.Entry) (all []entry.Position) {
	for _, e := range log {
		all = append(all, positionOf(e))
	}
	return all
}

// offerEveryVersion reports whether any peer's copy fills the gap, and requires that the log is then what it was.
func (c *contested) offerEveryVersion(t *testing.T, gap *GapError) (filled bool) {
	t.Helper()
	from, to := gap.Wanted()
	for _, peers := range c.versions {
		if from > to.Index || !slices.Contains(positions(peers), to) || !gap.Fits(peers[from-1:to.Index]) {
			continue
		}
		require.NoError(t, gap.Fill(peers[from-1:to.Index]))
		var log []*raftpb.Entry
		_, err := Open(c.fs, c.dir, 0).Replay(Start, entry.Position{}, func(e *raftpb.Entry, _ uint64, _ Place) error {
			log = append(log[:e.GetIndex()-1], e)
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, positions(c.versions[len(c.versions)-1]), positions(log))
		filled = true
	}
	return filled
}

func TestALostHeaderIsNeverRepairedWithAnotherEntry(t *testing.T) {
	var filled int
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 1))
		c := newContested(t, random, 40*random.IntN(2))
		frames := slices.Concat(c.writes...)
		require.NoError(t, c.overwrite([]byte("damage"), frames[random.IntN(len(frames))]))
		if c.offerEveryVersion(t, findGap(t, c.Log)) {
			filled++
		}
	}
	require.Greater(t, filled, 200, "most frames replace nothing, and are repaired")
}

// Zeros in the last write are damage while its seal shows it synced. Without that it is torn, whatever commit index its later frames have.
func TestATornWriteIsNeverRepairedWithAnotherEntry(t *testing.T) {
	for seed := range uint64(200) {
		for _, sealed := range []bool{true, false} {
			c := newContested(t, rand.New(rand.NewPCG(seed, 2)), 2*sector)
			first := c.writes[len(c.writes)-1][0]
			require.NoError(t, c.overwrite(make([]byte, sector-first.Offset%sector), first))
			if !sealed {
				require.NoError(t, c.overwrite(make([]byte, sealSize), Place{c.end.Segment, sealOffset(c.end.Offset)}))
			}
			gap := findGap(t, c.Log)
			require.Equal(t, sealed, gap != nil, "seed %d", seed)
			if sealed {
				c.offerEveryVersion(t, gap)
			}
		}
	}
}
