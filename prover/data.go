package prover

import (
	"fmt"
	"math/bits"
	"time"

	"regioncheck/internal/protocol/dataproof"
	"regioncheck/internal/protocol/wire"
)

// longestSpin is how long a proof of data waits for a probe without sleeping. A core that has slept reads far more slowly.
const longestSpin = 5 * time.Millisecond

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

// Prove makes the session answer from the data that has the challenge's commitment. Call it before the first Tick.
// The exchanges then run one after another, since reads for one verifier would delay the answers to the others.
func (s *Session) Prove(commitment string, data Data) error {
	c, err := dataproof.Parse(commitment)
	if err != nil {
		return fmt.Errorf("the challenge's data: %w", err)
	}
	s.data = &dataProof{Data: data, commitment: c, encoded: c.Append(nil)}
	return nil
}

// held reports whether an exchange must wait for an earlier one. One whose hello is overdue holds up no other.
func (s *Session) held(verifier int) bool {
	if e := &s.exchanges[verifier]; s.data == nil || e.tries > 0 {
		return false
	}
	for i := range verifier {
		if e := &s.exchanges[i]; !e.ended && (e.answered > 0 || e.tries < 2) {
			return true
		}
	}
	return false
}

// signed returns the message that answers a probe.
func (s *Session) signed(verifier string, nonce wire.Nonce) []byte {
	d := s.data
	if d == nil {
		return wire.AppendAnswerSigned(s.scratch[:0], s.challenge, verifier, nonce)
	}
	digest, _ := d.sample.Digest(d.commitment, nonce, d.Read) // After a failure the answer is wrong, and the report says so.
	return wire.AppendDataAnswerSigned(s.scratch[:0], s.challenge, verifier, nonce, &digest)
}

// answerDemand sends the blocks that a verifier lacks. For one that cannot be opened it sends nothing in the block's
// place, which ends the exchange. If packets are lost, repeating the last answer brings a demand for the rest.
func (s *Session) answerDemand(now time.Duration, verifier int, demand wire.Demand) {
	e, d := &s.exchanges[verifier], s.data
	// Each answer earns one demand, so a forged one cannot make the prover flood a verifier.
	if !e.asked {
		return
	}
	missing := demand.Missing & (1<<wire.Opened - 1)
	if count := bits.OnesCount64(missing); e.missing == 0 || count < e.missing {
		e.missing, e.tries, e.first = count, 1, now
	}
	e.asked, e.last = false, now
	for ; missing != 0; missing &= missing - 1 {
		index := bits.TrailingZeros64(missing)
		opening, err := d.AppendOpening(d.opening[:0], demand.Block(d.commitment, index))
		if err != nil {
			opening, missing = nil, 1
		}
		p := wire.Packet{Kind: wire.KindOpening, Challenge: s.challenge, Number: uint8(index), Data: opening}
		s.send(verifier, p.Append(d.packet[:0]))
	}
}
