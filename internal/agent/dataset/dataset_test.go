package dataset

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/protocol/dataproof"
)

func quiet(_, _ int64) {}

// write makes files of those sizes, and returns them with the plaintext that they amount to.
func write(t *testing.T, sizes ...int) (paths []string, plain []byte) {
	t.Helper()
	dir, random := t.TempDir(), rand.NewChaCha8([32]byte{})
	for i, size := range sizes {
		content := make([]byte, size)
		_, _ = random.Read(content)
		paths = append(paths, filepath.Join(dir, strconv.Itoa(i)))
		require.NoError(t, os.WriteFile(paths[i], content, 0o600))
		plain = append(append(plain, content...), make([]byte, -size&(dataproof.BlockSize-1))...)
	}
	return paths, plain
}

func commit(tb testing.TB, paths []string) *Dataset {
	tb.Helper()
	dir := tb.TempDir()
	summary, err := Commit(tb.Context(), filepath.Join(dir, "a.index"), paths, paths, quiet)
	require.NoError(tb, err)
	index, err := Find(dir, summary.Commitment)
	require.NoError(tb, err)
	d, err := Open(index)
	require.NoError(tb, err)
	tb.Cleanup(func() { assert.NoError(tb, d.Close()) })
	return d
}

func overwrite(t *testing.T, path string, offset int64, b ...byte) {
	t.Helper()
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = f.WriteAt(b, offset)
	require.NoError(t, err)
	require.NoError(t, f.Close())
}

func TestTheCommitmentIsThatOfTheWholeTreeAndEveryBlockOpens(t *testing.T) {
	for _, sizes := range [][]int{{100}, {groupBytes}, {groupBytes + 1}, {0, 300, 0, 5000, 1, 0}, {4097, 17*groupBytes - 9, 3*groupBytes + 700}} {
		paths, sealed := write(t, sizes...)
		d := commit(t, paths)
		encrypt(d.cipher, 0, sealed)
		var level []dataproof.Hash
		for at := 0; at < len(sealed); at += dataproof.BlockSize {
			level = append(level, dataproof.Leaf((*dataproof.Block)(sealed[at:])))
		}
		blocks := uint64(len(level))
		for len(level) > 1 {
			level = dataproof.Fold(level)
		}
		require.Equal(t, dataproof.Commitment{Root: level[0], Blocks: blocks}, d.Commitment, sizes)

		for back := uint64(0); back < blocks; back += 1 + blocks/50 {
			number, got := blocks-1-back, make([]dataproof.Block, 2)
			require.NoError(t, d.Read([]uint64{0, number}, got))
			require.Equal(t, sealed[number*dataproof.BlockSize:][:dataproof.BlockSize], got[1][:])
			opening, err := d.AppendOpening(nil, number)
			require.NoError(t, err)
			require.Equal(t, got[1][:], opening[:dataproof.BlockSize])
			require.True(t, d.Commitment.Opens(number, opening))
		}
	}
}

func TestNoPlaintextLeavesAndNoKeyStreamServesTwice(t *testing.T) {
	paths, _ := write(t, 0)
	_, plain := write(t, 2*groupBytes)
	for _, number := range []int{0, 1, groupBlocks} {
		copy(plain[number*dataproof.BlockSize:], bytes.Repeat([]byte("secret.."), dataproof.BlockSize/8))
	}
	require.NoError(t, os.WriteFile(paths[0], plain, 0o600))
	seen := map[[16]byte]bool{}
	for range 2 {
		d := commit(t, paths)
		for _, number := range []uint64{0, 1, groupBlocks} {
			opening, err := d.AppendOpening(nil, number)
			require.NoError(t, err)
			assert.NotContains(t, string(opening), "secret")
			for at := 0; at < dataproof.BlockSize; at += 16 {
				require.False(t, seen[[16]byte(opening[at:])])
				seen[[16]byte(opening[at:])] = true
			}
		}
	}
}

func TestAChangedBlockIsNotGivenOut(t *testing.T) {
	paths, plain := write(t, 3*groupBytes)
	d := commit(t, paths)
	overwrite(t, paths[0], groupBytes, ^plain[groupBytes])
	_, err := d.AppendOpening(nil, 0)
	require.NoError(t, err)
	opening, err := d.AppendOpening(nil, groupBlocks)
	require.ErrorIs(t, err, ErrChanged)
	assert.Empty(t, opening)
	assert.Equal(t, err, d.Err())

	require.NoError(t, os.Truncate(paths[0], groupBytes))
	assert.ErrorIs(t, d.Read([]uint64{2 * groupBlocks}, make([]dataproof.Block, 1)), ErrChanged)
}

func TestCheckPassesOnlyAnIndexOfTheWholeCopy(t *testing.T) {
	const size = 5 * groupBytes
	paths, plain := write(t, size)
	d := commit(t, paths)
	check := func() error {
		copied, err := OpenIndex(d.file.Name())
		require.NoError(t, err)
		defer copied.Close()
		_, err = copied.Check(t.Context(), paths, quiet)
		return err
	}
	require.NoError(t, check())

	overwrite(t, paths[0], 2*groupBytes+5, ^plain[2*groupBytes+5])
	require.ErrorContains(t, check(), "from byte 131072")
	overwrite(t, paths[0], 2*groupBytes+5, plain[2*groupBytes+5])

	overwrite(t, paths[0], size, 1)
	require.ErrorIs(t, check(), ErrChanged, "the host committed only a part")
	require.NoError(t, os.Truncate(paths[0], size))

	overwrite(t, d.file.Name(), d.levels[len(d.levels)-2], ^d.Commitment.Root[0])
	require.ErrorIs(t, check(), ErrChanged, "the host put another root on true hashes")
}

func TestACommitResumesUnlessItsFilesHaveChanged(t *testing.T) {
	const round = roundGroups * groupBytes
	paths, _ := write(t, round, groupBytes)
	index := filepath.Join(t.TempDir(), "a.index")
	var sample []byte // after the first round
	_, err := Commit(t.Context(), index, paths, paths, func(done, _ int64) {
		if done == round {
			sample, _ = os.ReadFile(index + ".partial.sample")
		}
	})
	require.NoError(t, err)
	whole, err := os.ReadFile(index)
	require.NoError(t, err)
	_, err = Commit(t.Context(), index, paths, paths, quiet)
	require.ErrorIs(t, err, os.ErrExist)

	// A crash may leave the last round with its length and without its bytes.
	x, err := OpenIndex(index)
	require.NoError(t, err)
	require.NoError(t, x.Close())
	torn := append(bytes.Clone(whole[:x.levels[1]-dataproof.HashSize]), make([]byte, dataproof.HashSize)...)
	require.NoError(t, os.Remove(index))
	require.NoError(t, os.WriteFile(index+".partial", torn, 0o600))
	require.NoError(t, os.WriteFile(index+".partial.sample", sample, 0o600))
	summary, err := Commit(t.Context(), index, paths, paths, quiet)
	require.NoError(t, err)
	assert.EqualValues(t, round, summary.ResumedBytes)
	resumed, err := os.ReadFile(index)
	require.NoError(t, err)
	assert.True(t, bytes.Equal(whole, resumed))

	require.NoError(t, os.Rename(index, index+".partial"))
	require.NoError(t, os.WriteFile(index+".partial.sample", sample, 0o600))
	require.NoError(t, os.Chtimes(paths[1], time.Time{}, time.Unix(1, 0)))
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	summary, err = Commit(ended, index, paths, paths, quiet)
	require.ErrorIs(t, err, context.Canceled)
	assert.Zero(t, summary.ResumedBytes)
	assert.NoFileExists(t, index)
}

func TestACommitKeepsOthersFromItsIndex(t *testing.T) {
	paths, _ := write(t, groupBytes)
	others, _ := write(t, 2*groupBytes)
	index := filepath.Join(t.TempDir(), "a.index")
	summary, err := Commit(t.Context(), index, paths, paths, func(_, _ int64) {
		_, err := Commit(t.Context(), index, others, others, quiet)
		assert.ErrorContains(t, err, "another commit")
	})
	require.NoError(t, err)
	x, err := OpenIndex(index)
	require.NoError(t, err)
	assert.Equal(t, summary.Commitment, x.Commitment.String())
	require.NoError(t, x.Close())
	left, err := os.ReadDir(filepath.Dir(index))
	require.NoError(t, err)
	assert.Len(t, left, 1)
}

func TestDataThatAHostCouldGuessIsRefused(t *testing.T) {
	const size = 100 * sectorSize
	for name, guess := range map[string]func(sector, first []byte, n int){
		"zeros":              func(sector, _ []byte, _ int) { clear(sector) },
		"a repeated sector":  func(sector, first []byte, _ int) { copy(sector, first) },
		"a repeated pattern": func(sector, _ []byte, _ int) { copy(sector, bytes.Repeat([]byte("0123456789abcdef"), sectorSize)) },
		"numbered blocks": func(sector, _ []byte, n int) {
			clear(sector)
			for at := 0; at < sectorSize; at += dataproof.BlockSize {
				sector[at], sector[at+1] = byte(n), byte(at/dataproof.BlockSize)
			}
		},
	} {
		for percent, want := range map[int]error{4: nil, 6: ErrGuessable} {
			paths, plain := write(t, size)
			for n := 1; n <= percent; n++ {
				guess(plain[n*sectorSize:][:sectorSize], plain, n)
			}
			overwrite(t, paths[0], 0, plain...)
			dir := t.TempDir()
			_, err := Commit(t.Context(), filepath.Join(dir, "a.index"), paths, paths, quiet)
			require.ErrorIs(t, err, want, name)
			left, _ := os.ReadDir(dir)
			assert.Len(t, left, map[error]int{nil: 1}[want], "only a whole index is left")
		}
	}
}

func TestCheckRefusesAHostsIndexOfDataThatCanBeGuessed(t *testing.T) {
	paths, _ := write(t, 0)
	require.NoError(t, os.Truncate(paths[0], groupBytes))
	v, err := openVolume(paths, nil)
	require.NoError(t, err)
	defer v.close()
	x, _, err := begin(filepath.Join(t.TempDir(), "a.index"), header{paths: paths, sizes: []int64{groupBytes}})
	require.NoError(t, err)
	defer x.Close()
	_, err = x.write(t.Context(), v, newVariety(v.blocks), 0, quiet) // which leaves the one group's node
	require.Error(t, err)
	_, err = x.Check(t.Context(), paths, quiet)
	assert.ErrorIs(t, err, ErrGuessable)
}

func TestAFileThatIsWrittenToDuringACommitIsRefused(t *testing.T) {
	paths, _ := write(t, 1000)
	_, err := Commit(t.Context(), filepath.Join(t.TempDir(), "a.index"), paths, paths, func(_, _ int64) {
		require.NoError(t, os.Chtimes(paths[0], time.Time{}, time.Unix(1, 0)))
	})
	assert.ErrorContains(t, err, "changed while it was read")
}

func FuzzReadHeader(f *testing.F) {
	f.Add((&header{paths: []string{"/a", "/b"}, sizes: []int64{0, 1 << 40}}).encode())
	f.Add((&header{paths: []string{"/a"}, sizes: []int64{-1}}).encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if h, length, blocks, err := readHeader(bytes.NewReader(b)); err == nil {
			assert.Equal(t, b[:length], h.encode())
			assert.True(t, blocks >= 1 && blocks <= dataproof.MaxBlocks)
		}
	})
}
