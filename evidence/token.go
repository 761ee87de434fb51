// Package evidence is for those who rely on verdicts. Gate decides whether one lets a subject
// through. Export copies a tenant's history to a file, and Verify checks that file with no access
// to the service.
package evidence

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/golang-jwt/jwt/v5"

	"regioncheck/api"
)

var errUnknownKey = errors.New("it names an unknown or revoked key")

// payload hands a token's claims to the JWT library, which checks only the signature: a verdict's
// age matters to a gate, but not to an auditor.
type payload[T any] struct {
	jwt.RegisteredClaims
	claims T
}

func (p *payload[T]) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, &p.claims) }

var parser = jwt.NewParser(jwt.WithValidMethods([]string{"EdDSA"}), jwt.WithoutClaimsValidation(), jwt.WithStrictDecoding())

// open returns the claims of a token of one of those types that one of the keys has signed.
func open[T any](token string, keys []api.JWK, types ...string) (*T, error) {
	var p payload[T]
	_, err := parser.ParseWithClaims(token, &p, func(t *jwt.Token) (any, error) {
		if named, _ := t.Header["typ"].(string); !slices.Contains(types, named) {
			return nil, fmt.Errorf("it is not of the type %s", strings.Join(types, " or "))
		}
		i := slices.IndexFunc(keys, func(k api.JWK) bool { return t.Header["kid"] == k.ID })
		if i < 0 {
			return nil, errUnknownKey
		}
		key, ok := keys[i].PublicKey()
		if !ok {
			return nil, errUnknownKey
		}
		return key, nil
	})
	return &p.claims, err
}
