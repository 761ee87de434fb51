package chain

import (
	"crypto/sha256"
	"encoding/hex"
)

// Digest adds a verdict's chain to the digest of a manifest. All three are lower-case hexadecimal text, and the first digest is empty.
func Digest(digest, chain string) string {
	sum := sha256.Sum256([]byte(digest + chain))
	return hex.EncodeToString(sum[:])
}
