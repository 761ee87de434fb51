package history

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/golang-jwt/jwt/v5"
)

// Tokens checks verdicts' tokens as a tenant would: with a stock JWT library and the published keys, and with none of
// the product's code.
type Tokens struct {
	keys   map[string]ed25519.PublicKey
	parser *jwt.Parser
}

// NewTokens reads a JWKS.
func NewTokens(jwks []byte) (*Tokens, error) {
	var set struct {
		Keys []struct {
			ID    string `json:"kid"`
			Curve string `json:"crv"`
			X     string `json:"x"`
		} `json:"keys"`
	}
	if err := json.Unmarshal(jwks, &set); err != nil {
		return nil, fmt.Errorf("reading the published keys: %w", err)
	}
	t := &Tokens{
		keys: map[string]ed25519.PublicKey{},
		// Verdicts have stopped being fresh by the time that they are audited.
		parser: jwt.NewParser(jwt.WithValidMethods([]string{"EdDSA"}), jwt.WithoutClaimsValidation()),
	}
	for _, key := range set.Keys {
		x, err := base64.RawURLEncoding.DecodeString(key.X)
		if err != nil || key.Curve != "Ed25519" || len(x) != ed25519.PublicKeySize {
			return nil, fmt.Errorf("published key %q is not an Ed25519 key", key.ID)
		}
		t.keys[key.ID] = x
	}
	return t, nil
}

// Verify requires that token is well signed, and says what v says.
func (t *Tokens) Verify(token string, v *Verdict, found *Violations) {
	var claims struct {
		jwt.RegisteredClaims
		Verdict
	}
	_, err := t.parser.ParseWithClaims(token, &claims, func(token *jwt.Token) (any, error) {
		id, _ := token.Header["kid"].(string)
		if key, ok := t.keys[id]; ok {
			return key, nil
		}
		return nil, fmt.Errorf("key %q is not published", id)
	})
	switch signed := claims.Verdict; {
	case err != nil:
		found.Add(BadToken, "%s: %v", v.Challenge, err)
	case signed.Challenge != v.Challenge || signed.Tenant != v.Tenant || signed.Seq != v.Seq ||
		signed.Region != v.Region || signed.Outcome != v.Outcome || signed.Reason != v.Reason ||
		!same(signed.Within, v.Within) || !same(signed.MaxKmOutside, v.MaxKmOutside) || !same(signed.MinKmInside, v.MinKmInside):
		found.Add(BadToken, "%s, %s and number %d of %s, has a token that says %+v", v.Challenge, v.Outcome, v.Seq, v.Tenant, signed)
	}
}

func same[T comparable](a, b *T) bool { return a == b || a != nil && b != nil && *a == *b }
