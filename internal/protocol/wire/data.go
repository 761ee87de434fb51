package wire

import (
	"encoding/binary"
	"slices"

	"regioncheck/internal/protocol/dataproof"
)

const (
	// DataVersion is the first byte of a report whose answers had to come from the data.
	DataVersion = 2
	// MaxOpened is the most blocks that a demand can name.
	MaxOpened = 64
	// MaxOpening is the length of the longest opening packet. It fits the smallest MTU of IPv6.
	MaxOpening = HeaderSize + 1 + dataproof.BlockSize + dataproof.MaxDepth*dataproof.HashSize
)

// Demand asks a prover to open the blocks of some answers. Those are counted from 0, answer by answer.
type Demand struct {
	// Missing has a bit for each block that has not come yet, from the lowest.
	Missing uint64
	// Probes has the answers' numbers.
	Probes []uint8
}

// Append appends the body of a demand packet.
func (d *Demand) Append(b []byte) []byte {
	return append(binary.BigEndian.AppendUint64(b, d.Missing), d.Probes...)
}

// Demand reads the body of a demand packet.
func (p *Packet) Demand() Demand { return Demand{binary.BigEndian.Uint64(p.Data), p.Data[8:]} }

func isDemand(body []byte) bool {
	return len(body) > 8 && !slices.ContainsFunc(body[8:], func(number uint8) bool { return number < 1 || number > MaxWanted })
}

// AppendDataAnswerSigned appends the message that answers a probe in a proof of data.
func AppendDataAnswerSigned(b []byte, challenge ChallengeID, verifier string, nonce Nonce, digest *dataproof.Digest) []byte {
	b = append(append(b, "regioncheck data answer v1\x00"...), challenge[:]...)
	return append(append(append(b, nonce[:]...), digest[:]...), verifier...)
}
