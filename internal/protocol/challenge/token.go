package challenge

import (
	"crypto/hmac"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/codec"
	"regioncheck/internal/pki/mac"
)

// A token is the sealing key's id, the format, the body with its length, the terms that the body leaves out, and a tag, in
// unpadded base64url. Before CompactFormat it had only the body between the id and the tag.
const (
	keyIDSize = 4
	tagSize   = 16
	// issuerMark is no format. If a token has an Issuer, this byte and that come before its format.
	issuerMark = 0x80
)

// An Issuer is the coordinator that issued a challenge, and a revision of the catalog that it had reached before it read
// any of the terms. Before cluster version 5 it is zero.
type Issuer struct {
	Name string
	Rev  uint64
	// KeyHash is the start of the hash of the API key that asked, if one did.
	KeyHash string
}

// Errors from Open.
var (
	ErrForged     = errors.New("the token is not one that this cluster issued")
	ErrUnknownKey = errors.New("the token's sealing key is unknown or revoked")
)

// Seal returns the challenge's token.
func (c *Challenge) Seal(keyID uint32, key []byte) string {
	sealed := binary.BigEndian.AppendUint32(make([]byte, 0, len(c.Body)+128), keyID)
	if c.Issuer.Name != "" {
		sealed = binary.AppendUvarint(codec.AppendBytes(append(sealed, issuerMark), c.Issuer.Name), c.Issuer.Rev)
		sealed = codec.AppendBytes(sealed, c.Issuer.KeyHash)
	}
	sealed = binary.BigEndian.AppendUint64(codec.AppendBytes(append(sealed, CurrentFormat), c.Body), c.Epoch)
	for i := range c.Picks {
		sealed = binary.AppendUvarint(sealed, uint64(c.Picks[i].Clock))
	}
	if c.Hint != nil {
		sealed = codec.AppendFloat(codec.AppendFloat(sealed, c.Hint.Lat), c.Hint.Lon)
	}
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
	return unseal(sealed[keyIDSize:])
}

// unseal reads what lies between a token's key id and its tag.
func unseal(contents []byte) (Challenge, error) {
	r := codec.NewReader(contents)
	var issuer Issuer
	if len(contents) > 0 && contents[0] == issuerMark {
		r = codec.NewReader(contents[1:])
		issuer = Issuer{Name: string(r.Bytes()), Rev: r.Uvarint(), KeyHash: string(r.Bytes())}
	}
	if r.Below(256) != CurrentFormat {
		return Decode(contents)
	}
	c, err := Decode(r.Bytes())
	if err != nil {
		return c, err
	}
	c.Issuer = issuer
	c.Epoch = r.Uint64()
	for i := range c.Picks {
		c.Picks[i].Clock = time.Duration(r.Uvarint())
	}
	if r.Len() > 0 {
		c.Hint = &api.Point{Lat: r.Float(), Lon: r.Float()}
	}
	return c, r.Close()
}

func tag(key, sealed []byte) []byte {
	sum := mac.Sum(key, sealed)
	return sum[:tagSize]
}
