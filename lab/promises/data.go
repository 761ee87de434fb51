package main

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// The sizes of docs/protocol.md, "A proof of data".
const blockSize, nodeSize = 256, 24

// A dataset is blocks, which stand for encrypted ones, and their tree from the bottom.
type dataset struct {
	blocks [][]byte
	levels [][][]byte
}

var committed, otherData = newDataset(3001), newDataset(5)

func newDataset(blocks int) *dataset {
	hash := func(parts ...[]byte) []byte { return new(sha256.Sum256(slices.Concat(parts...)))[:nodeSize] }
	d, random := &dataset{}, rand.NewChaCha8([32]byte{byte(blocks)})
	var level [][]byte
	for range blocks {
		block := make([]byte, blockSize)
		_, _ = random.Read(block) // it cannot fail
		d.blocks, level = append(d.blocks, block), append(level, hash([]byte{0}, block))
	}
	for d.levels = append(d.levels, level); len(level) > 1; d.levels = append(d.levels, level) {
		var above [][]byte
		for pair := range slices.Chunk(level, 2) {
			if above = append(above, pair[0]); len(pair) == 2 {
				above[len(above)-1] = hash([]byte{1}, pair[0], pair[1])
			}
		}
		level = above
	}
	return d
}

func (d *dataset) commitment() []byte {
	return binary.BigEndian.AppendUint64(slices.Clone(d.levels[len(d.levels)-1][0]), uint64(len(d.blocks)))
}

const commitmentPrefix = "data1:"

func (d *dataset) String() string {
	return commitmentPrefix + base64.RawURLEncoding.EncodeToString(d.commitment())
}

func (d *dataset) pick(nonce []byte, place byte) int {
	sum := sha256.Sum256(slices.Concat([]byte("regioncheck pick v1\x00"), nonce, []byte{place}))
	return int(binary.BigEndian.Uint64(sum[:]) % uint64(len(d.blocks)))
}

// opening gives what follows the answer's number in that packet.
func (d *dataset) opening(nonce []byte, place byte) []byte {
	i := d.pick(nonce, place)
	opening := append([]byte{place}, d.blocks[i]...)
	for _, level := range d.levels {
		if i^1 < len(level) {
			opening = append(opening, level[i^1]...)
		}
		i /= 2
	}
	return opening
}

// open answers a demand. It opens no answer twice, or a lost opening would start an endless exchange.
func (d *dataset) open(id, numbers []byte, asked map[byte][]byte, send func([]byte)) {
	for _, number := range numbers {
		if probe := asked[number]; probe != nil {
			for place := range probe[nonceSize] {
				send(slices.Concat([]byte{1, kindOpening}, id, []byte{number}, d.opening(probe[:nonceSize], place)))
			}
		}
		delete(asked, number)
	}
}

// A holding is the data from which a prover answers. The blocks from kept on are at another place.
type holding struct {
	*dataset
	kept      int
	elsewhere point
	// bluffs makes it answer at once with a digest that lacks those blocks, and fetch them only for the openings.
	bluffs bool
}

// dataAnswer also says whether the answer needs a block that is elsewhere.
func (p prover) dataAnswer(id []byte, verifier string, number byte, nonce []byte, places byte) (packet []byte, far bool) {
	digest := make([]byte, sha256.Size)
	for place := range places {
		i := p.data.pick(nonce, place)
		if far = far || i >= p.data.kept; i < p.data.kept || !p.data.bluffs {
			sum := sha256.Sum256(slices.Concat([]byte("regioncheck block v1\x00"), nonce, []byte{place}, p.data.blocks[i]))
			subtle.XORBytes(digest, digest, sum[:])
		}
	}
	signature := ed25519.Sign(p.key, slices.Concat([]byte("regioncheck data answer v1\x00"), id, nonce, digest, []byte(verifier)))
	return slices.Concat([]byte{1, kindAnswer}, id, []byte{number}, nonce, signature), far
}

// The kinds of prover that are asked for data. Each has its key near Denver, and only the first has the data there.
const (
	dataInside  = "data"
	dataMoved   = "data moved"
	dataMostOut = "data mostly moved"
	dataBluffed = "data bluffed"
	dataOther   = "data of its own choice"
	dataIgnored = "data ignored"
)

var dataKinds = []string{dataInside, dataMoved, dataMostOut, dataBluffed, dataOther, dataIgnored}

func nearDenver(random *rand.Rand) point {
	return point{39.5 + 0.3*random.Float64(), -105.2 + 0.4*random.Float64()}
}

// hold gives the prover what its kind has. A cheater keeps a copy of its key beside the data, so that a fetch costs the least.
func (v *visit) hold() {
	h := &holding{dataset: committed, elsewhere: drawOutside(v.random)}
	switch v.client.kind {
	case dataInside:
		h.kept = len(h.blocks)
	case dataMostOut:
		h.kept = len(h.blocks) / 4
	case dataBluffed:
		h.bluffs = true
	case dataOther:
		h.dataset, h.kept = otherData, len(otherData.blocks)
	case dataIgnored:
		h = nil
	}
	v.prover.data, v.data = h, committed.String()
}

// plainVisit is of a prover near Denver, who is asked under the default rule.
func (r *recorder) plainVisit(ctx context.Context, random *rand.Rand, kind, tenant string) *visit {
	v := idleVisit(random)
	v.recorder, v.ctx, v.client.kind, v.tenant, v.policies = r, ctx, kind, tenant, []policy{{}}
	v.prover.stand(nearDenver(random))
	return v
}

// proveData starts provers of each kind in turn, beside the other clients.
func (r *recorder) proveData(ctx, starting context.Context) {
	var all sync.WaitGroup
	for i := 0; sleep(starting, 150*time.Millisecond); i++ {
		all.Go(func() {
			random := rand.New(rand.NewPCG(r.load.seed, 1<<59+uint64(i)))
			v := r.plainVisit(ctx, random, dataKinds[i%len(dataKinds)], tenants[random.IntN(len(tenants))])
			v.hold()
			for _, v.check = range v.ask(1) {
				v.submit(v.measured())
			}
		})
	}
	all.Wait()
}
