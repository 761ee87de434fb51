package dataset

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sort"
	"unsafe"

	"regioncheck/internal/protocol/dataproof"
)

const (
	// MaxFiles is the most files and devices in one commitment. All are open during a check.
	MaxFiles = 4096
	// sectorSize is the unit of a read that goes around the cache.
	sectorSize = 4096
)

// volume is files laid end to end, each padded with zeros to a whole block.
type volume struct {
	files  []*file
	blocks uint64
}

type file struct {
	*os.File
	size  int64
	first uint64 // the number of its first block
}

func blocksIn(size int64) uint64 {
	return (uint64(size) + dataproof.BlockSize - 1) / dataproof.BlockSize
}

// openVolume opens files and devices. With sizes, it takes that much of each, so that one may have grown.
func openVolume(paths []string, sizes []int64) (*volume, error) {
	if len(paths) > MaxFiles {
		return nil, fmt.Errorf("there are %d files, and a commitment covers at most %d", len(paths), MaxFiles)
	}
	v := new(volume)
	for i, path := range paths {
		f, err := openFile(path)
		if err != nil {
			return nil, errors.Join(err, v.close())
		}
		v.files = append(v.files, f)
		if sizes != nil {
			if f.size < sizes[i] {
				return nil, errors.Join(fmt.Errorf("%w: %s has %d bytes, and had %d", ErrChanged, path, f.size, sizes[i]), v.close())
			}
			f.size = sizes[i]
		}
		f.first = v.blocks
		if v.blocks += blocksIn(f.size); v.blocks > dataproof.MaxBlocks {
			return nil, errors.Join(errors.New("a commitment covers at most 128 TiB"), v.close())
		}
	}
	if v.blocks == 0 {
		return nil, errors.Join(errors.New("there is no data: every file is empty"), v.close())
	}
	return v, nil
}

func openFile(path string) (*file, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if kind := info.Mode().Type(); kind != 0 && kind != fs.ModeDevice {
		return nil, fmt.Errorf("%s is neither a file nor a block device", path)
	}
	f := new(file)
	if f.File, err = openUncached(path); err != nil {
		return nil, err
	}
	if f.size, err = f.Seek(0, io.SeekEnd); err != nil { // A device's size is not in its info.
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

func (v *volume) close() (err error) {
	for _, f := range v.files {
		err = errors.Join(err, f.Close())
	}
	return err
}

// find returns where a block starts.
func (v *volume) find(number uint64) (f *file, offset int64) {
	f = v.files[sort.Search(len(v.files), func(i int) bool { return v.files[i].first > number })-1]
	return f, int64(number-f.first) * dataproof.BlockSize
}

// read is one request to the disk: the whole sectors around some bytes.
type read struct {
	file       *file
	offset     int64
	buffer     []byte
	skip, size int // of the bytes that are wanted
}

// read prepares to fetch size bytes, or those up to the file's end, into an aligned buffer.
func (f *file) read(offset int64, size int, buffer []byte) read {
	r := read{file: f, skip: int(offset % sectorSize), size: int(min(int64(size), f.size-offset))}
	r.offset, r.buffer = offset-int64(r.skip), buffer[:(r.skip+r.size+sectorSize-1)&^(sectorSize-1)]
	return r
}

func (r *read) wanted() []byte { return r.buffer[r.skip:][:r.size] }

// ended judges a read that got n bytes. The last sector of a file is short.
func (r *read) ended(n int, err error) error {
	switch {
	case n >= r.skip+r.size:
		return nil
	case err == nil || errors.Is(err, io.EOF):
		return fmt.Errorf("%w: %s is shorter", ErrChanged, r.file.Name())
	}
	return err
}

func (r *read) do() error { return r.ended(r.file.ReadAt(r.buffer, r.offset)) }

// buffers is the memory of readBlocks.
type buffers struct{ sectors, blocks []byte }

// readBlocks returns count blocks in plaintext, or those up to the end. They are valid until the buffers are used again.
func (v *volume) readBlocks(first, count uint64, in *buffers) ([]byte, error) {
	size := int(min(count, v.blocks-first)) * dataproof.BlockSize
	if len(in.blocks) < size {
		in.sectors, in.blocks = aligned(size+2*sectorSize), make([]byte, size)
	}
	for done := 0; done < size; {
		f, offset := v.find(first + uint64(done/dataproof.BlockSize))
		r := f.read(offset, size-done, in.sectors)
		if err := r.do(); err != nil {
			return nil, err
		}
		if r.size == size {
			return r.wanted(), nil
		}
		padded := in.blocks[done:][:blocksIn(int64(r.size))*dataproof.BlockSize]
		clear(padded[copy(padded, r.wanted()):])
		done += len(padded)
	}
	return in.blocks[:size], nil
}

// aligned returns memory that starts at a sector's boundary, and whose pages are in place.
func aligned(size int) []byte {
	b := make([]byte, size+sectorSize)
	for i := 0; i < len(b); i += sectorSize {
		b[i] = 1
	}
	return b[-uintptr(unsafe.Pointer(&b[0]))%sectorSize:][:size]
}
