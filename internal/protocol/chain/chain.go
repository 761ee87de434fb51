// Package chain links a tenant's verdicts by hash, so that a later verdict
// vouches for the order, times and contents of all earlier ones.
package chain

import (
	"crypto/sha256"
	"encoding/binary"
)

// purpose names the construction and its version.
const purpose = "regioncheck chain v1\x00"

// Next returns the chain hash of the record numbered seq. prev is that of the
// record before, or zero for the first; bodyHash is the SHA-256 of the body.
func Next(prev [32]byte, seq uint64, timeMs int64, bodyHash [32]byte) [32]byte {
	b := make([]byte, 0, len(purpose)+32+8+8+32)
	b = append(b, purpose...)
	b = append(b, prev[:]...)
	b = binary.BigEndian.AppendUint64(b, seq)
	b = binary.BigEndian.AppendUint64(b, uint64(timeMs))
	b = append(b, bodyHash[:]...)
	return sha256.Sum256(b)
}

// FirstRestoredSeq is the least sequence number that a verdict gets after a restore, a force, or a start of most replicas at once.
// Numbers jump there, past any that may have been returned and lost. A log has no other gaps.
const FirstRestoredSeq = 1_000_000_000_000_000
