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
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/evidence"
)

// A sequence is a case of a published table whose steps are each a verb and its words.
type sequence struct {
	Name  string
	Steps []string
}

// gateTable is api/gate-cases.json, with a key to sign its claims.
type gateTable struct {
	Usual    json.RawMessage
	Cases    []json.RawMessage
	KeyCases []sequence

	public  ed25519.PublicKey
	private ed25519.PrivateKey
}

func readTable(t *testing.T, name string, table any) {
	t.Helper()
	file, err := os.ReadFile("../api/" + name)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(file, table))
}

func newGateTable(t *testing.T) *gateTable {
	t.Helper()
	public, private, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	table := &gateTable{public: public, private: private}
	readTable(t, "gate-cases.json", table)
	return table
}

func (g *gateTable) publish(keyID string) api.JWKS {
	return api.JWKS{Keys: []api.JWK{{KeyType: "OKP", Curve: "Ed25519", ID: keyID, X: base64.RawURLEncoding.EncodeToString(g.public)}}}
}

func (g *gateTable) gate() *evidence.Gate {
	return &evidence.Gate{Keys: func(context.Context) (api.JWKS, error) { return g.publish("own"), nil }}
}

func (g *gateTable) sign(t *testing.T, keyID string, claims jwt.MapClaims) string {
	t.Helper()
	unsigned := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims)
	unsigned.Header["kid"] = keyID
	token, err := unsigned.SignedString(g.private)
	require.NoError(t, err)
	return token
}

// usual returns the usual case's claims, issued now, and its want.
func (g *gateTable) usual(t *testing.T) (jwt.MapClaims, evidence.Want) {
	t.Helper()
	var c struct {
		Claims jwt.MapClaims
		Want   evidence.Want
	}
	require.NoError(t, json.Unmarshal(g.Usual, &c))
	c.Claims["iat"], c.Claims["exp"] = time.Now().Unix(), time.Now().Unix()+300
	return c.Claims, c.Want
}

func TestGateFetchesKeysAsTheTableSays(t *testing.T) {
	table := newGateTable(t)
	require.NotEmpty(t, table.KeyCases)
	for _, c := range table.KeyCases {
		synctest.Test(t, func(t *testing.T) {
			state, fetches := "up", 0
			gate := &evidence.Gate{Keys: func(ctx context.Context) (api.JWKS, error) {
				fetches++
				switch state {
				case "up":
					return table.publish("own"), nil
				case "revoked":
					return table.publish("next"), nil
				case "silent":
					<-ctx.Done()
				}
				return api.JWKS{}, errNoKeys
			}}
			for _, step := range c.Steps {
				switch verb, word, _ := strings.Cut(step, " "); verb {
				case "service":
					state = word
				case "wait":
					sleepSeconds(t, word)
				case "fetches":
					assert.Equal(t, word, strconv.Itoa(fetches), c.Name)
				default:
					claims, want := table.usual(t)
					_, err := gate.Pass(t.Context(), table.sign(t, verb, claims), want)
					assert.Equal(t, word, codeOf(err), c.Name)
				}
				synctest.Wait()
			}
			time.Sleep(time.Minute)
		})
	}
}

var errNoKeys = errors.New("the service gave no keys")

func sleepSeconds(t *testing.T, seconds string) {
	t.Helper()
	wait, err := time.ParseDuration(seconds + "s")
	require.NoError(t, err)
	time.Sleep(wait)
}

// Every other gate runs the same table.
func TestGateStopsAConfirmedThatIsNotTheOneWanted(t *testing.T) {
	table := newGateTable(t)
	require.NotEmpty(t, table.Cases)
	gate := table.gate()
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
			Doubts     []evidence.Doubt
		}
		require.NoError(t, errors.Join(json.Unmarshal(table.Usual, &c), json.Unmarshal(text, &c)))
		want, issued := c.Want.Want, time.Now().Unix()-c.AgeSeconds
		want.MaxAge, c.Claims["iat"] = time.Duration(c.Want.MaxAgeMs)*time.Millisecond, issued
		if c.Claims["exp"] == nil {
			c.Claims["exp"] = issued + 300
		}
		maps.DeleteFunc(c.Claims, func(_ string, value any) bool { return value == nil })
		token := table.sign(t, "own", c.Claims)

		_, pass := gate.Pass(t.Context(), token, want)
		_, near := gate.Near(t.Context(), token, want, c.NearKm)
		found, err := gate.Locate(t.Context(), token, want, c.NearKm, c.Device)
		located := codeOf(err)
		if err == nil {
			located = strings.TrimSpace(fmt.Sprint(found.Result, " ", found.Doubt))
		}
		assert.Equal(t, c.Gives, []string{codeOf(pass), codeOf(near), located}, "%s", text)
		if c.Doubts != nil {
			assert.Equal(t, c.Doubts, found.Doubts, "%s", text)
		}
	}
}

// codeOf names an error as the tables do.
func codeOf(err error) string {
	for code, is := range map[string]bool{
		"ok":            err == nil,
		"bad_want":      errors.Is(err, evidence.ErrBadWant),
		"forged":        errors.Is(err, evidence.ErrForged),
		"no_keys":       errors.Is(err, errNoKeys),
		"store_down":    errors.Is(err, errStoreDown),
		"store_behind":  err != nil && strings.Contains(err.Error(), "still loads"),
		"closed":        errors.Is(err, evidence.ErrSessionClosed),
		"timeout":       errors.Is(err, context.DeadlineExceeded),
		"mismatch":      errors.Is(err, evidence.ErrMismatch),
		"stale":         errors.Is(err, evidence.ErrStale),
		"lab":           errors.Is(err, evidence.ErrLab),
		"not_confirmed": errors.As(err, new(*evidence.NotConfirmedError)),
		"doubted":       errors.As(err, new(*evidence.DoubtedError)),
		"not_clear":     errors.As(err, new(*evidence.NotClearError)),
		"not_near":      errors.As(err, new(*evidence.NotNearError)),
	} {
		if is {
			return code
		}
	}
	if problem, refused := errors.AsType[*api.Problem](err); refused {
		return string(problem.Code)
	}
	return err.Error()
}
