package evidence_test

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/evidence"
)

// Every other gate runs the same table.
func TestGateStopsAConfirmedThatIsNotTheOneWanted(t *testing.T) {
	var table struct {
		Usual json.RawMessage
		Cases []json.RawMessage
	}
	file, err := os.ReadFile("../api/gate-cases.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(file, &table))
	require.NotEmpty(t, table.Cases)
	public, private, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	gate := &evidence.Gate{Keys: func(context.Context) (api.JWKS, error) {
		return api.JWKS{Keys: []api.JWK{{KeyType: "OKP", Curve: "Ed25519", ID: "own", X: base64.RawURLEncoding.EncodeToString(public)}}}, nil
	}}
	for _, text := range table.Cases {
		var c struct {
			Claims jwt.MapClaims
			Want   struct {
				evidence.Want
				MaxAgeMs int64
			}
			AgeSeconds int64
			NearKm     float64
			Device     *evidence.Device
			Gives      []string
		}
		require.NoError(t, errors.Join(json.Unmarshal(table.Usual, &c), json.Unmarshal(text, &c)))
		want, issued := c.Want.Want, time.Now().Unix()-c.AgeSeconds
		want.MaxAge, c.Claims["iat"] = time.Duration(c.Want.MaxAgeMs)*time.Millisecond, issued
		if c.Claims["exp"] == nil {
			c.Claims["exp"] = issued + 300
		}
		maps.DeleteFunc(c.Claims, func(_ string, value any) bool { return value == nil })
		unsigned := jwt.NewWithClaims(jwt.SigningMethodEdDSA, c.Claims)
		unsigned.Header["kid"] = "own"
		token, err := unsigned.SignedString(private)
		require.NoError(t, err)

		_, pass := gate.Pass(t.Context(), token, want)
		_, near := gate.Near(t.Context(), token, want, c.NearKm)
		found, err := gate.Locate(t.Context(), token, want, c.NearKm, c.Device)
		located := codeOf(err)
		if err == nil {
			located = strings.TrimSpace(fmt.Sprint(found.Result, " ", found.Doubt))
		}
		assert.Equal(t, c.Gives, []string{codeOf(pass), codeOf(near), located}, "%s", text)
	}
}

// codeOf names an error as the TypeScript gate does.
func codeOf(err error) string {
	for code, is := range map[string]bool{
		"ok":            err == nil,
		"bad_want":      errors.Is(err, evidence.ErrBadWant),
		"mismatch":      errors.Is(err, evidence.ErrMismatch),
		"stale":         errors.Is(err, evidence.ErrStale),
		"lab":           errors.Is(err, evidence.ErrLab),
		"not_confirmed": errors.As(err, new(*evidence.NotConfirmedError)),
		"not_clear":     errors.As(err, new(*evidence.NotClearError)),
		"not_near":      errors.As(err, new(*evidence.NotNearError)),
	} {
		if is {
			return code
		}
	}
	return err.Error()
}
