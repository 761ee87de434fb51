// Package mac computes HMAC-SHA-256 without keeping any state. A crypto/hmac for each message allocates six times, and one
// that is kept needs a lock and moves from core to core, which costs more than the hashing. A check needs about nine.
package mac

import (
	"crypto/sha256"
	"crypto/subtle"
	"strings"
)

var innerPad, outerPad = []byte(strings.Repeat("\x36", sha256.BlockSize)), []byte(strings.Repeat("\x5c", sha256.BlockSize))

// Sum returns the MAC of RFC 2104.
func Sum(key, message []byte) [sha256.Size]byte {
	var block [sha256.BlockSize]byte
	if len(key) > len(block) {
		*(*[sha256.Size]byte)(block[:]) = sha256.Sum256(key)
	} else {
		copy(block[:], key)
	}
	inner := padded(&block, innerPad, message)
	return padded(&block, outerPad, inner[:])
}

func padded(key *[sha256.BlockSize]byte, pad, message []byte) (sum [sha256.Size]byte) {
	var first [sha256.BlockSize]byte
	subtle.XORBytes(first[:], key[:], pad)
	hash := sha256.New()
	hash.Write(first[:])
	hash.Write(message)
	hash.Sum(sum[:0])
	return sum
}
