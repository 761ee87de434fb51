package wire

import (
	"encoding/binary"

	"regioncheck/internal/protocol/dataproof"
)

const (
	// DataVersion is the first byte of a report whose answers had to come from the data.
	DataVersion = 2
	// Opened is how many blocks a prover opens: those of the two answers that count.
	Opened = 2 * dataproof.Sampled
	// MaxOpening is the length of the longest opening packet. It fits the smallest MTU of IPv6.
	MaxOpening = HeaderSize + 1 + dataproof.BlockSize + dataproof.MaxDepth*dataproof.HashSize

	demandSize = 2*len(Nonce{}) + 8
)

// Demand asks a prover to open the blocks that two nonces picked.
type Demand struct {
	Nonces [2]Nonce
	// Missing has a bit for each of the Opened blocks that has not come yet, from the lowest.
	Missing uint64
}

// Append appends the body of a demand packet.
func (d *Demand) Append(b []byte) []byte {
	return binary.BigEndian.AppendUint64(append(append(b, d.Nonces[0][:]...), d.Nonces[1][:]...), d.Missing)
}

// Demand reads the body of a demand packet.
func (p *Packet) Demand() Demand {
	const size = len(Nonce{})
	return Demand{[2]Nonce{Nonce(p.Data), Nonce(p.Data[size:])}, binary.BigEndian.Uint64(p.Data[2*size:])}
}

// Block returns the number of the block with an index from 0 to Opened-1.
func (d *Demand) Block(c dataproof.Commitment, index int) uint64 {
	return c.Pick(d.Nonces[index/dataproof.Sampled], index%dataproof.Sampled)
}

// AppendDataAnswerSigned appends the message that answers a probe in a proof of data.
func AppendDataAnswerSigned(b []byte, challenge ChallengeID, verifier string, nonce Nonce, digest *dataproof.Digest) []byte {
	b = append(append(b, "regioncheck data answer v1\x00"...), challenge[:]...)
	return append(append(append(b, nonce[:]...), digest[:]...), verifier...)
}
