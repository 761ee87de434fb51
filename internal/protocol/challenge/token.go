package challenge

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
)

// A token is the sealing key's id, the body and a tag, in unpadded base64url.
const (
	keyIDSize = 4
	tagSize   = 16
)

// Errors from Open.
var (
	ErrForged     = errors.New("the token is not one that this cluster issued")
	ErrUnknownKey = errors.New("the token's sealing key is unknown or revoked")
)

// Seal returns the challenge's token.
func (c *Challenge) Seal(keyID uint32, key []byte) string {
	sealed := binary.BigEndian.AppendUint32(make([]byte, 0, keyIDSize+len(c.Body)+tagSize), keyID)
	sealed = append(sealed, c.Body...)
	return base64.RawURLEncoding.EncodeToString(append(sealed, tag(key, sealed)...))
}

// Open returns the challenge in a token. It does not look at the time: expiry is the ledger's to decide.
func Open(token string, keyOf func(id uint32) ([]byte, bool)) (Challenge, error) {
	raw, err := base64.RawURLEncoding.Strict().DecodeString(token)
	if err != nil || len(raw) < keyIDSize+tagSize {
		return Challenge{}, ErrForged
	}
	key, known := keyOf(binary.BigEndian.Uint32(raw))
	if !known {
		return Challenge{}, ErrUnknownKey
	}
	sealed, given := raw[:len(raw)-tagSize], raw[len(raw)-tagSize:]
	if !hmac.Equal(given, tag(key, sealed)) {
		return Challenge{}, ErrForged
	}
	return Decode(sealed[keyIDSize:])
}

func tag(key, sealed []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(sealed)
	return mac.Sum(nil)[:tagSize]
}
