package search

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/parallel"
	"regioncheck/internal/ledger/pack/packtest"
)

// The segments have from one shard to eight, so a merge both splits and joins them.
func TestAMergeKeepsTheEntriesOfItsPacksAndNoOthers(t *testing.T) {
	secret, archive, random := &Secret{1}, new(packtest.Archive), rand.New(rand.NewPCG(1, 1))
	sources, lists := map[[32]byte]*Segment{}, map[[32]byte][]Entry{}
	keys := []Key{0, ^Key(0)}
	for i, size := range []int{10, 15_000, 45_000} {
		s := secret.NewSegment(Description{Packs: [][32]byte{{byte(2 * i)}, {byte(2*i + 1)}}})
		for n, sum := range s.Packs {
			sources[sum], lists[sum] = s, []Entry{{0, Place{Pack: uint32(n)}}, {^Key(0), Place{Pack: uint32(n)}}}
			for count := range size {
				e := Entry{Key(random.Uint64()), Place{uint32(n), random.Uint32N(400)}}
				if lists[sum] = append(lists[sum], e); count < 40 {
					keys = append(keys, e.Key)
				}
			}
		}
		require.NoError(t, s.Build(t.Context(), archive, [][]Entry{lists[s.Packs[0]], lists[s.Packs[1]]}))
	}
	for _, packs := range [][][32]byte{{{5}, {0}, {1}, {2}, {3}, {4}}, {{5}}, {{1}, {3}}} {
		merged := secret.NewSegment(Description{Packs: packs})
		require.NoError(t, merged.Merge(t.Context(), archive, sources))
		var want []Entry
		for n, sum := range packs {
			for _, e := range lists[sum][:min(len(lists[sum]), 42)] {
				want = append(want, Entry{e.Key, Place{uint32(n), e.Block}})
			}
		}
		got, err := merged.Find(t.Context(), archive, keys...)
		require.NoError(t, err)
		require.ElementsMatch(t, want, got)
	}
}

func TestNoCleanerOfAShardUndoesAnother(t *testing.T) {
	archive, s := &packtest.Archive{Versioned: true}, (&Secret{1}).NewSegment(Description{Packs: [][32]byte{{1}}})
	var entries []Entry
	var keys []Key
	for key := range Key(2000) {
		entries, keys = append(entries, Entry{Key: key}), append(keys, key)
	}
	require.NoError(t, s.Build(t.Context(), archive, [][]Entry{slices.Clone(entries)}))
	require.NoError(t, parallel.Try(16, entries[:100], func(_ int, e *Entry) error {
		return s.Forget(t.Context(), archive, []Key{e.Key}, map[Entry]bool{*e: true})
	}))
	left, err := s.Find(t.Context(), archive, keys...)
	require.NoError(t, err)
	require.Equal(t, entries[100:], left)
}
