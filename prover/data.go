package prover

import (
	"fmt"
	"slices"
	"time"

	"regioncheck/internal/protocol/dataproof"
	"regioncheck/internal/protocol/wire"
)

// Data is the committed data of a challenge that asks for a proof of it. docs/data.md defines its blocks and paths.
// An error ends no check: the reports then say that the data was not proven.
type Data interface {
	// Read fetches the encrypted blocks with those numbers. The time that it takes counts as distance.
	Read(numbers []uint64, into [][256]byte) error
	// AppendOpening appends an encrypted block and then its path. It is not timed.
	AppendOpening(b []byte, number uint64) ([]byte, error)
}

// dataProof is a session's part in a proof of data.
type dataProof struct {
	Data
	commitment dataproof.Commitment
	encoded    []byte

	sample  dataproof.Sample
	opening [wire.MaxOpening]byte
	packet  [wire.MaxOpening]byte
}

// pick is what one probe asked for.
type pick struct {
	nonce  wire.Nonce
	blocks int
}

// Prove makes the session answer from the data that has the challenge's commitment. Call it before the first Tick.
// The exchanges then run one after another, since reads for one verifier would delay the answers to the others.
func (s *Session) Prove(commitment string, data Data) error {
	c, err := dataproof.Parse(commitment)
	if err != nil {
		return fmt.Errorf("the challenge's data: %w", err)
	}
	s.data = &dataProof{Data: data, commitment: c, encoded: c.Append(nil)}
	for i := range s.exchanges {
		s.exchanges[i].picks = new([1 + wire.MaxWanted]pick)
	}
	return nil
}

// signed returns the message that answers a probe.
func (s *Session) signed(e *exchange, probe *wire.Packet) []byte {
	d := s.data
	if d == nil || probe.Blocks == 0 {
		return wire.AppendAnswerSigned(s.scratch[:0], s.challenge, e.target.ID, probe.Nonce)
	}
	e.picks[probe.Number] = pick{probe.Nonce, int(probe.Blocks)}
	// After a failure the answer is wrong, and the report says so.
	digest, _ := d.sample.Digest(d.commitment, probe.Nonce, int(probe.Blocks), d.Read)
	return wire.AppendDataAnswerSigned(s.scratch[:0], s.challenge, e.target.ID, probe.Nonce, &digest)
}

// answerDemand sends the blocks that a verifier lacks. For one that cannot be opened it sends nothing in the block's
// place, which ends the exchange. If packets are lost, repeating the last answer brings a demand for the rest.
func (s *Session) answerDemand(now time.Duration, verifier int, numbers []uint8) {
	e, d := &s.exchanges[verifier], s.data
	// Each answer earns one demand, so a forged one cannot make the prover flood a verifier.
	if !e.asked {
		return
	}
	if e.missing == 0 || len(numbers) < e.missing {
		e.missing, e.tries, e.first = len(numbers), 1, now
	}
	e.asked, e.last = false, now
	for _, number := range slices.Compact(slices.Sorted(slices.Values(numbers))) {
		picked := e.picks[number]
		for place := range picked.blocks {
			p := wire.Packet{Kind: wire.KindOpening, Challenge: s.challenge, Number: number, Place: uint8(place)}
			opening, err := d.AppendOpening(d.opening[:0], d.commitment.Pick(picked.nonce, place))
			if err != nil {
				s.send(verifier, p.Append(d.packet[:0]))
				return
			}
			p.Data = opening
			s.send(verifier, p.Append(d.packet[:0]))
		}
	}
}
