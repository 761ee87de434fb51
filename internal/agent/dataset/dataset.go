// Package dataset commits to files and block devices, and reads their blocks for the timed proof of data.
package dataset

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"regioncheck/internal/protocol/dataproof"
)

// ErrChanged means that the files are not as they were committed.
var ErrChanged = errors.New("the data has changed since it was committed")

// Dataset is a server's data with its index, as a prover.Data. It is not safe for concurrent use.
type Dataset struct {
	*Index
	volume  *volume
	reader  *reader
	reads   []read
	sectors []byte // a sector for each of reads
	group   group
	failure error
}

// Open opens the files of an index, at the paths that it names unless others are given. The dataset takes the index over.
func Open(index *Index, paths ...string) (_ *Dataset, err error) {
	d := &Dataset{Index: index, reads: make([]read, dataproof.MaxSampled), sectors: aligned(dataproof.MaxSampled * sectorSize)}
	if d.volume, err = index.openVolume(paths); err != nil {
		return nil, errors.Join(err, index.Close())
	}
	if d.reader, err = newReader(dataproof.MaxSampled); err != nil {
		return nil, errors.Join(err, d.volume.close(), index.Close())
	}
	return d, nil
}

// Close closes the files and the index.
func (d *Dataset) Close() error {
	return errors.Join(d.reader.close(), d.volume.close(), d.Index.Close())
}

// Err returns the first error of Read or AppendOpening.
func (d *Dataset) Err() error { return d.failure }

func (d *Dataset) note(err *error) { d.failure = cmp.Or(d.failure, *err) }

// Read fetches up to dataproof.MaxSampled blocks from the disk, all at once, and encrypts them.
func (d *Dataset) Read(numbers []uint64, into []dataproof.Block) (err error) {
	defer d.note(&err)
	reads := d.reads[:len(numbers)]
	for i, number := range numbers {
		f, offset := d.volume.find(number)
		reads[i] = f.read(offset, dataproof.BlockSize, d.sectors[i*sectorSize:])
	}
	if err := d.reader.readAll(reads); err != nil {
		return err
	}
	for i, r := range reads {
		clear(into[i][copy(into[i][:], r.wanted()):])
		encrypt(d.cipher, numbers[i], into[i][:])
	}
	return nil
}

// AppendOpening appends a block and its path. It gives out no block that has changed: that would be a second
// plaintext under the same key stream.
func (d *Dataset) AppendOpening(b []byte, number uint64) (_ []byte, err error) {
	defer d.note(&err)
	first, start := number&^(groupBlocks-1), len(b)
	blocks, err := d.volume.readBlocks(first, groupBlocks, &d.group.buffers)
	if err != nil {
		return nil, err
	}
	level := d.group.leaves(d.cipher, first, blocks)
	b = append(b, blocks[(number-first)*dataproof.BlockSize:][:dataproof.BlockSize]...)
	folded := 0
	for height, position := range d.Commitment.Siblings(number) {
		if height >= groupHeight {
			if b, err = d.appendNode(b, height, position); err != nil {
				return nil, err
			}
			continue
		}
		for ; folded < height; folded++ {
			level = dataproof.Fold(level)
		}
		b = append(b, level[position-first>>height][:]...)
	}
	if !d.Commitment.Opens(number, b[start:]) {
		f, offset := d.volume.find(number)
		return nil, fmt.Errorf("%w: %s, near byte %d", ErrChanged, f.Name(), offset)
	}
	return b, nil
}

// encrypt applies AES-CTR to consecutive blocks, in place. The counter is the position in the whole data.
func encrypt(key cipher.Block, first uint64, blocks []byte) {
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], first*(dataproof.BlockSize/aes.BlockSize))
	cipher.NewCTR(key, counter[:]).XORKeyStream(blocks, blocks)
}

// group is the memory in which the blocks under one node of the index are hashed.
type group struct {
	buffers
	hashes [groupBlocks]dataproof.Hash
}

var groups = sync.Pool{New: func() any { return new(group) }}

// leaves encrypts one group's blocks in place, and returns their hashes.
func (g *group) leaves(key cipher.Block, first uint64, blocks []byte) []dataproof.Hash {
	encrypt(key, first, blocks)
	level := g.hashes[:len(blocks)/dataproof.BlockSize]
	for i := range level {
		level[i] = dataproof.Leaf((*dataproof.Block)(blocks[i*dataproof.BlockSize:]))
	}
	return level
}
