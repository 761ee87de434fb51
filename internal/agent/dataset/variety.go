package dataset

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"os"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"regioncheck/internal/pki/keyfile"
	"regioncheck/internal/protocol/dataproof"
)

// ErrGuessable means that a host could answer for too many of the blocks without keeping them.
var ErrGuessable = errors.New("too much of the data can be guessed")

const (
	// A variety keeps the hashes of up to 2^sampleBits blocks. Its count is exact to 64 MiB, and then good to about 0.3%.
	sampleBits = 18
	// A block is blank if fewer than leastChanges of its bytes differ from the one that is 8 before.
	leastChanges = 16
	// A phrase is the phraseBytes that end where a rolling hash of them has a rare value, so its copies are found at any offset.
	// There are about as many as blocks. The hash shifts one bit out for each byte, so it covers the last 64.
	phraseBytes = dataproof.BlockSize
	phraseBits  = 8
)

// gear has each byte's term in the rolling hash.
var gear = func() (terms [256]uint64) {
	for i := range terms {
		terms[i] = xxhash.Sum64([]byte{byte(i)})
	}
	return terms
}()

// variety counts the different blocks that are not blank, and the different phrases. A host can work out all the others from those.
type variety struct {
	blocks uint64
	// A block is in the sample if so many low bits of its hash are zero. So all its copies are, or none. Phrases are thinned as much.
	zeros  int
	mu     sync.Mutex
	sample map[uint64]struct{}
	// phrases counts the copies of each, by its hash.
	phrases map[uint64]uint64
	// filler counts the blocks that are blank or the same as the one before. They have few phrases or none, so none is taken from them.
	filler uint64
	// resumed is the group before which an earlier run has added all. To add one again would count its phrases as repeats.
	resumed uint64
}

func newVariety(blocks uint64) *variety {
	return &variety{blocks: blocks, zeros: bits.Len64((blocks - 1) >> sampleBits), sample: map[uint64]struct{}{}, phrases: map[uint64]uint64{}}
}

func (v *variety) add(plaintext []byte) {
	var hashes []uint64
	var previous []byte
	filler := map[int]bool{} // by the number of the block
	number := 0
	for block := range slices.Chunk(plaintext, dataproof.BlockSize) {
		if blank(block) || bytes.Equal(block, previous) {
			filler[number] = true
		} else if hash := xxhash.Sum64(block); bits.TrailingZeros64(hash) >= v.zeros {
			hashes = append(hashes, hash)
		}
		previous = block
		number++
	}
	phrases := v.phrasesIn(plaintext, filler)
	v.mu.Lock()
	defer v.mu.Unlock()
	v.filler += uint64(len(filler))
	for _, hash := range hashes {
		v.sample[hash] = struct{}{}
	}
	for _, hash := range phrases {
		if v.phrases[hash] > 0 || len(v.phrases) < 4<<sampleBits { // Only data that was made for it has so many.
			v.phrases[hash]++
		}
	}
}

// phrasesIn returns their hashes. A run that repeats within a phrase's length could have one at every byte, so it gives one for each such length.
func (v *variety) phrasesIn(plaintext []byte, filler map[int]bool) (hashes []uint64) {
	var rolling uint64
	rare, lastEnd := uint64(1)<<(64-phraseBits-v.zeros), 0
	for i, b := range plaintext {
		rolling = rolling<<1 + gear[b]
		if end := i + 1; rolling < rare && end >= phraseBytes && !filler[i/dataproof.BlockSize] {
			hash := xxhash.Sum64(plaintext[end-phraseBytes : end])
			if end-lastEnd >= phraseBytes || hash != hashes[len(hashes)-1] {
				hashes = append(hashes, hash)
				lastEnd = end
			}
		}
	}
	return hashes
}

// repeatedPhrases returns the share of them that repeat another.
func (v *variety) repeatedPhrases() float64 {
	var all uint64
	for _, copies := range v.phrases {
		all += copies
	}
	return float64(all-uint64(len(v.phrases))) / float64(max(all, 1))
}

func blank(block []byte) bool {
	changes := 0
	for i := 8; i < len(block) && changes < leastChanges; i++ {
		if block[i] != block[i-8] {
			changes++
		}
	}
	return changes < leastChanges
}

// guessable returns the share of the blocks that are blank or repeat another, and refuses one that is too great.
func (v *variety) guessable() (share float64, err error) {
	filler := float64(v.filler) / float64(v.blocks)
	share = max(filler+(1-filler)*v.repeatedPhrases(), 1-float64(uint64(len(v.sample))<<v.zeros)/float64(v.blocks))
	if share > dataproof.MaxGuessable {
		err = fmt.Errorf("%w: %.1f%% of its blocks are blank or repeat others, and the limit is %.0f%%. A host need not keep "+
			"those to pass. Store and commit a compressed copy, such as a backup made with zstd", ErrGuessable, 100*share, 100*dataproof.MaxGuessable)
	}
	return share, err
}

// savedVariety lets a commit resume.
type savedVariety struct {
	// End is the group before which all have been added.
	End     uint64
	Sample  []uint64
	Phrases map[uint64]uint64
	Filler  uint64
}

func (v *variety) save(path string, end uint64) error {
	var b bytes.Buffer
	if err := gob.NewEncoder(&b).Encode(savedVariety{max(end, v.resumed), slices.Collect(maps.Keys(v.sample)), v.phrases, v.filler}); err != nil {
		return err
	}
	return keyfile.Write(path, b.Bytes())
}

func (v *variety) load(path string) error {
	b, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var saved savedVariety
	if err := gob.NewDecoder(bytes.NewReader(b)).Decode(&saved); err != nil {
		return err
	}
	for _, hash := range saved.Sample {
		v.sample[hash] = struct{}{}
	}
	maps.Copy(v.phrases, saved.Phrases)
	v.filler = saved.Filler
	v.resumed = saved.End
	return nil
}
