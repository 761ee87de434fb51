// Package verdicts makes up what coordinators would ask the ledger to save, for studies that run no verifiers.
package verdicts

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"regioncheck/api"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/record"
	"regioncheck/lab/load/keys"
)

// noiseSize is more than any codec's window, so that bodies which are cut from the noise do not compress.
const noiseSize, largestBody = 16 << 20, 64 << 10

// A Maker makes proposals. It is safe for concurrent use.
type Maker struct {
	// Unsigned puts random bytes in place of the signatures of real records. They cost the ledger the same, and the maker far less.
	Unsigned bool

	noise    []byte
	bodySize int
	records  []*record.Record
	signers  map[string]keys.Signer // by verifier
}

// NewMaker returns a maker of random bodies of that size. Given the nodes' folder of a run with --keep-data, it uses
// that run's records instead.
func NewMaker(nodes string, bodySize int) (*Maker, error) {
	if bodySize < 1 || bodySize > largestBody {
		return nil, fmt.Errorf("a verdict's body has from 1 to %d bytes", largestBody)
	}
	m := &Maker{noise: make([]byte, noiseSize), bodySize: bodySize}
	_, _ = rand.NewChaCha8([32]byte{}).Read(m.noise) // never fails
	if nodes == "" {
		return m, nil
	}
	return m, m.loadRecords(nodes)
}

// Propose returns the verdict of a new challenge.
func (m *Maker) Propose(issued ledger.Instant, tenant, subject string) ledger.Proposal {
	p := ledger.Proposal{Tenant: tenant, Subject: subject, Epoch: issued.Epoch, ExpiresMs: issued.Ms + api.ChallengeLife.Milliseconds()}
	if m.records != nil {
		m.useRecord(&p, issued.Ms)
		return p
	}
	binary.BigEndian.PutUint64(p.ID[:], uint64(issued.Ms)<<16|rand.Uint64N(1<<16))
	binary.BigEndian.PutUint64(p.ID[8:], rand.Uint64())
	binary.BigEndian.PutUint64(p.ID[16:], rand.Uint64())
	p.Body = m.noise[rand.IntN(noiseSize-m.bodySize):][:m.bodySize]
	return p
}
