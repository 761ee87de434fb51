package dataset

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/protocol/dataproof"
)

// An index file is the magic, the header's length (4), the header, and then the tree's levels from the groups' up to
// the root. It leaves out the levels within a group, which are quick to work out from its 64 KiB of data.
const (
	magic       = "regioncheck data index 1\n"
	maxHeader   = 32 << 20
	groupHeight = 8
	groupBlocks = 1 << groupHeight

	// Suffix ends the name of an index in an agent's folder.
	Suffix = ".index"
)

// header is what an index says of its data.
type header struct {
	key   [32]byte
	paths []string // on the server
	sizes []int64
	// sources is a hash of the names and times of the files that were read. Only the same ones can resume a commit.
	sources [32]byte
}

func (h *header) encode() []byte {
	b := append(append([]byte(nil), h.key[:]...), h.sources[:]...)
	b = codec.AppendUvarints(b, uint64(len(h.paths)))
	for i, path := range h.paths {
		b = codec.AppendUvarints(codec.AppendBytes(b, path), uint64(h.sizes[i]))
	}
	return append(binary.BigEndian.AppendUint32([]byte(magic), uint32(len(b))), b...)
}

// readHeader returns a header, its length and how many blocks it covers.
func readHeader(from io.Reader) (h header, length int64, blocks uint64, err error) {
	errNotIndex := errors.New("it is not an index that this version of 'regioncheck data commit' wrote")
	var front [len(magic) + 4]byte
	if _, err := io.ReadFull(from, front[:]); err != nil || string(front[:len(magic)]) != magic {
		return h, 0, 0, errNotIndex
	}
	size := int64(binary.BigEndian.Uint32(front[len(magic):]))
	body, err := io.ReadAll(io.LimitReader(from, min(size, maxHeader)))
	if err != nil {
		return h, 0, 0, err
	}
	r := codec.NewReader(body)
	r.Fill(h.key[:])
	r.Fill(h.sources[:])
	files := r.Uvarint()
	r.Require(files <= MaxFiles && int64(len(body)) == size)
	for range min(files, MaxFiles) {
		path, size := string(r.Bytes()), r.Uvarint()
		r.Require(size <= dataproof.MaxBlocks*dataproof.BlockSize)
		h.paths, h.sizes, blocks = append(h.paths, path), append(h.sizes, int64(size)), blocks+blocksIn(int64(size))
	}
	if r.Close() != nil || blocks == 0 || blocks > dataproof.MaxBlocks {
		return h, 0, 0, errNotIndex
	}
	return h, int64(len(front) + len(body)), blocks, nil
}

// Index is the secret key and the hashes that go with a commitment.
type Index struct {
	Commitment dataproof.Commitment
	header
	file   *os.File
	cipher cipher.Block
	// levels has the offset in the file of each level from groupHeight up, and then the file's length.
	levels []int64
}

// openUnfinished reads only the header of an index.
func openUnfinished(path string, flag int) (*Index, error) {
	f, err := os.OpenFile(path, flag, 0)
	if err != nil {
		return nil, err
	}
	h, offset, blocks, err := readHeader(io.NewSectionReader(f, 0, 2*maxHeader))
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), f.Close())
	}
	x := &Index{Commitment: dataproof.Commitment{Blocks: blocks}, header: h, file: f, levels: []int64{offset}}
	x.cipher, _ = aes.NewCipher(h.key[:]) // fails only for another length
	for height, width := groupHeight, uint64(0); width != 1; height++ {
		width = (blocks-1)>>height + 1
		offset += int64(width) * dataproof.HashSize
		x.levels = append(x.levels, offset)
	}
	return x, nil
}

// OpenIndex opens what Commit wrote.
func OpenIndex(path string) (*Index, error) {
	x, err := openUnfinished(path, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	if err := x.readRoot(); err != nil {
		return nil, errors.Join(err, x.Close())
	}
	return x, nil
}

func (x *Index) readRoot() error {
	_, err := x.file.ReadAt(x.Commitment.Root[:], x.levels[len(x.levels)-2])
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%s is cut short", x.file.Name())
	}
	return err
}

// Find opens the index of a commitment, in a folder of them or alone.
func Find(path, commitment string) (*Index, error) {
	paths := []string{path}
	if entries, err := os.ReadDir(path); err == nil {
		paths = nil
		for _, entry := range entries {
			if strings.HasSuffix(entry.Name(), Suffix) {
				paths = append(paths, filepath.Join(path, entry.Name()))
			}
		}
	}
	failure := fmt.Errorf("%s has no index of the enrolled commitment %s", path, commitment)
	for _, path := range paths {
		x, err := OpenIndex(path)
		if err == nil && x.Commitment.String() == commitment {
			return x, nil
		} else if err == nil {
			err = x.Close()
		}
		failure = errors.Join(failure, err)
	}
	return nil, failure
}

// Close closes the index's file.
func (x *Index) Close() error { return x.file.Close() }

func (x *Index) appendNode(b []byte, height int, position uint64) ([]byte, error) {
	b = append(b, make([]byte, dataproof.HashSize)...)
	_, err := x.file.ReadAt(b[len(b)-dataproof.HashSize:], x.levels[height-groupHeight]+int64(position)*dataproof.HashSize)
	return b, err
}

func (x *Index) openVolume(paths []string) (*volume, error) {
	if len(paths) == 0 {
		paths = x.paths
	} else if len(paths) != len(x.paths) {
		return nil, fmt.Errorf("the index is of %d files, and %d were given", len(x.paths), len(paths))
	}
	return openVolume(paths, x.sizes)
}
