package dataset

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"regioncheck/internal/base/filelock"
	"regioncheck/internal/pki/keyfile"
	"regioncheck/internal/protocol/dataproof"
)

const (
	// A piece is read at once, and a round of pieces is hashed on all cores and then saved.
	pieceGroups = 16
	roundGroups = 256 * pieceGroups
	groupBytes  = groupBlocks * dataproof.BlockSize
	// sampleSuffix ends the name of the variety that goes with an unfinished index.
	sampleSuffix = ".sample"
)

// Summary says what was committed or checked.
type Summary struct {
	Commitment string `json:"commitment"`
	Files      int    `json:"files"`
	Bytes      int64  `json:"bytes"`
	// ResumedBytes were done by an earlier run. BlankBytes are about those in blocks that are blank or repeat another.
	ResumedBytes int64 `json:"resumed_bytes,omitzero"`
	BlankBytes   int64 `json:"blank_bytes"`
}

// Progress is told how many of all the bytes are done.
type Progress func(done, all int64)

// Commit reads the sources, and writes an index of them under a new key. On the server they have the other paths.
// What a run that was cut short has left beside the index is resumed, if the sources have not changed.
func Commit(ctx context.Context, index string, sources, serverPaths []string, progress Progress) (s Summary, err error) {
	release, err := filelock.Hold(index + ".lock")
	if err != nil {
		return s, fmt.Errorf("%s: cannot lock it, so another commit may be writing it: %w", index, err)
	}
	defer release()
	if _, err := os.Lstat(index); err == nil {
		return s, fmt.Errorf("%s: %w, and a server may still need it: give the new index another name", index, fs.ErrExist)
	}
	v, err := openVolume(sources, nil)
	if err != nil {
		return s, err
	}
	defer func() { err = errors.Join(err, v.close()) }()
	h := header{paths: serverPaths, sources: v.fingerprint()}
	for _, f := range v.files {
		h.sizes = append(h.sizes, f.size)
	}
	partial := index + ".partial"
	x, done, err := begin(partial, h)
	if err != nil {
		return s, err
	}
	seen := newVariety(v.blocks)
	if done > 0 && seen.load(partial+sampleSuffix) != nil {
		done = 0
	}
	s, err = x.write(ctx, v, seen, done, progress)
	if err = errors.Join(err, x.Close()); errors.Is(err, ErrGuessable) {
		return s, errors.Join(err, os.Remove(partial), os.Remove(partial+sampleSuffix))
	} else if err != nil {
		return s, err
	}
	return s, errors.Join(os.Rename(partial, index), os.Remove(partial+sampleSuffix))
}

// fingerprint changes when a file is replaced or written to. Nothing shows that of a device.
func (v *volume) fingerprint() [32]byte {
	var b []byte
	for _, f := range v.files {
		b = fmt.Appendf(b, "%q %d\n", f.Name(), f.size)
		if info, err := f.Stat(); err == nil && info.Mode().IsRegular() {
			b = fmt.Appendln(b, info.ModTime().UnixNano())
		}
	}
	return sha256.Sum256(b)
}

// begin opens an unfinished index, and returns how many groups it has.
func begin(path string, h header) (x *Index, done uint64, err error) {
	if x, err := openUnfinished(path, os.O_RDWR); err == nil {
		info, err := x.file.Stat()
		if err == nil && x.sources == h.sources && slices.Equal(x.paths, h.paths) {
			// Each round is synced before the next is written, so only the last can be torn.
			written := uint64(min(info.Size(), x.levels[1])-x.levels[0]) / dataproof.HashSize
			return x, (max(written, 1) - 1) / roundGroups * roundGroups, nil
		}
		_ = x.Close() // It is about to be replaced.
	}
	_, _ = rand.Read(h.key[:]) // never fails
	if err := keyfile.Write(path, h.encode()); err != nil {
		return nil, 0, err
	}
	x, err = openUnfinished(path, os.O_RDWR)
	return x, 0, err
}

func (x *Index) write(ctx context.Context, v *volume, seen *variety, done uint64, progress Progress) (Summary, error) {
	s, err := x.scan(ctx, v, seen, done, progress, func(first uint64, nodes []byte) error {
		if err := seen.save(x.file.Name()+sampleSuffix, first+uint64(len(nodes)/dataproof.HashSize)); err != nil {
			return err
		}
		_, err := x.file.WriteAt(nodes, x.levels[0]+int64(first)*dataproof.HashSize)
		return errors.Join(err, x.file.Sync())
	})
	if err != nil {
		return s, err
	}
	if v.fingerprint() != x.sources {
		return s, errors.New("a file changed while it was read: commit a snapshot, or files that nothing writes to")
	}
	err = x.foldLevels(func(offset int64, nodes []byte) error {
		_, err := x.file.WriteAt(nodes, offset)
		return err
	})
	if err == nil {
		err = errors.Join(x.file.Sync(), x.readRoot())
	}
	s.Commitment = x.Commitment.String()
	return s, err
}

// Check reads a copy of an index's data, from the paths that it names unless others are given. It returns ErrChanged
// unless the commitment is to the whole of that copy, and so it needs no trust in whoever made the index.
func (x *Index) Check(ctx context.Context, paths []string, progress Progress) (s Summary, err error) {
	v, err := x.openVolume(paths)
	if err != nil {
		return s, err
	}
	defer func() { err = errors.Join(err, v.close()) }()
	for _, f := range v.files {
		if size, err := f.Seek(0, io.SeekEnd); err != nil || size != f.size {
			return s, errors.Join(err, fmt.Errorf("%w: %s has %d bytes, and the index covers %d", ErrChanged, f.Name(), size, f.size))
		}
	}
	s, err = x.scan(ctx, v, newVariety(v.blocks), 0, progress, func(first uint64, nodes []byte) error {
		at, err := x.differs(x.levels[0]+int64(first)*dataproof.HashSize, nodes)
		if err != nil || at < 0 {
			return err
		}
		f, offset := v.find((first + uint64(at/dataproof.HashSize)) * groupBlocks)
		return fmt.Errorf("%w: in the 64 KiB from byte %d of %s", ErrChanged, offset, f.Name())
	})
	if err != nil {
		return s, err
	}
	s.Commitment = x.Commitment.String()
	return s, x.foldLevels(func(offset int64, nodes []byte) error {
		if at, err := x.differs(offset, nodes); err != nil || at < 0 {
			return err
		}
		return fmt.Errorf("%w, or %s is damaged: its root is that of other data", ErrChanged, x.file.Name())
	})
}

// differs returns the first place at which the file does not hold the nodes, or -1.
func (x *Index) differs(offset int64, nodes []byte) (int, error) {
	stored := make([]byte, len(nodes))
	if _, err := x.file.ReadAt(stored, offset); err != nil {
		return 0, err
	}
	for i := range nodes {
		if nodes[i] != stored[i] {
			return i, nil
		}
	}
	return -1, nil
}

// scan works out the groups' nodes from the one given, and hands them over a round at a time. It ends with
// ErrGuessable if the data as a whole is so.
func (x *Index) scan(ctx context.Context, v *volume, seen *variety, from uint64, progress Progress, take func(first uint64, nodes []byte) error) (Summary, error) {
	s := Summary{Files: len(v.files), ResumedBytes: int64(from) * groupBytes}
	for _, f := range v.files {
		s.Bytes += f.size
	}
	all, round := (v.blocks-1)/groupBlocks+1, make([]byte, roundGroups*dataproof.HashSize)
	for first := from; first < all; first += roundGroups {
		end := min(first+roundGroups, all)
		pieces, running := errgroup.WithContext(ctx)
		pieces.SetLimit(2 * runtime.GOMAXPROCS(0)) // so that the disk works while the cores do
		for piece := first; piece < end && running.Err() == nil; piece += pieceGroups {
			pieces.Go(func() error { return x.hashPiece(v, piece, round[(piece-first)*dataproof.HashSize:], seen) })
		}
		if err := errors.Join(pieces.Wait(), ctx.Err()); err != nil {
			return s, err
		}
		if err := take(first, round[:(end-first)*dataproof.HashSize]); err != nil {
			return s, err
		}
		progress(min(int64(end)*groupBytes, s.Bytes), s.Bytes)
	}
	share, err := seen.guessable()
	s.BlankBytes = int64(share * float64(s.Bytes))
	return s, err
}

func (x *Index) hashPiece(v *volume, firstGroup uint64, nodes []byte, seen *variety) error {
	g, _ := groups.Get().(*group)
	defer groups.Put(g)
	first := firstGroup * groupBlocks
	piece, err := v.readBlocks(first, pieceGroups*groupBlocks, &g.buffers)
	if firstGroup >= seen.resumed {
		seen.add(piece)
	}
	for blocks := range slices.Chunk(piece, groupBytes) {
		level := g.leaves(x.cipher, first, blocks)
		for len(level) > 1 {
			level = dataproof.Fold(level)
		}
		nodes, first = nodes[copy(nodes, level[0][:]):], first+groupBlocks
	}
	return err
}

// foldLevels works out each level from the one that the file has below it, and hands it over in parts.
func (x *Index) foldLevels(take func(offset int64, nodes []byte) error) error {
	part, nodes := make([]dataproof.Hash, roundGroups), []byte(nil)
	for i := range len(x.levels) - 2 {
		below, offset := bufio.NewReader(io.NewSectionReader(x.file, x.levels[i], x.levels[i+1]-x.levels[i])), x.levels[i+1]
		for left := (x.levels[i+1] - x.levels[i]) / dataproof.HashSize; left > 0; left -= roundGroups {
			level := part[:min(left, roundGroups)]
			for n := range level {
				if _, err := io.ReadFull(below, level[n][:]); err != nil {
					return err
				}
			}
			nodes = nodes[:0]
			for _, node := range dataproof.Fold(level) {
				nodes = append(nodes, node[:]...)
			}
			if err := take(offset, nodes); err != nil {
				return err
			}
			offset += int64(len(nodes))
		}
	}
	return nil
}
