// Package signed reads the tokens that the service signs.
package signed

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/golang-jwt/jwt/v5"

	"regioncheck/api"
)

// ErrUnknownKey is one of Open's errors.
var ErrUnknownKey = errors.New("it names an unknown or revoked key")

// payload hands a token's claims to the JWT library, which checks only the signature: a verdict's
// age matters to a gate, but not to an auditor.
type payload[T any] struct {
	jwt.RegisteredClaims
	claims T
}

func (p *payload[T]) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, &p.claims) }

var parser = jwt.NewParser(jwt.WithValidMethods([]string{"EdDSA"}), jwt.WithoutClaimsValidation(), jwt.WithStrictDecoding())

// Open returns the claims of a token of one of those types that one of the keys has signed.
func Open[T any](token string, keys []api.JWK, types ...string) (*T, error) {
	var p payload[T]
	_, err := parser.ParseWithClaims(token, &p, func(t *jwt.Token) (any, error) {
		if named, _ := t.Header["typ"].(string); !slices.Contains(types, named) {
			return nil, fmt.Errorf("it is not of the type %s", strings.Join(types, " or "))
		}
		i := slices.IndexFunc(keys, func(k api.JWK) bool { return t.Header["kid"] == k.ID })
		if i < 0 {
			return nil, ErrUnknownKey
		}
		key, ok := keys[i].PublicKey()
		if !ok {
			return nil, ErrUnknownKey
		}
		return key, nil
	})
	return &p.claims, err
}

// Peek returns a token's claims and the id of its key, without checking the signature.
func Peek[T any](token string) (claims *T, keyID string, _ error) {
	var p payload[T]
	parsed, _, err := parser.ParseUnverified(token, &p)
	if err != nil {
		return nil, "", err
	}
	keyID, _ = parsed.Header["kid"].(string)
	return &p.claims, keyID, nil
}
