package cli

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"regioncheck/internal/pki/identity"
)

// keyedService answers the routes of "verifiers verdicts", which connects twice, and only to that API key.
func keyedService(t *testing.T, key string) (args []string) {
	t.Helper()
	answers := map[string]string{"/v1/listings": `[{"verifier": "den-1"}]`, "/v1/audit/records": `{}`}
	service := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "Bearer "+key {
			w.WriteHeader(http.StatusUnauthorized)
		}
		_, _ = io.WriteString(w, answers[r.URL.Path])
	}))
	t.Cleanup(service.Close)
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("ca.pem", identity.EncodeCertificates(service.Certificate()), 0o600))
	return []string{"verifiers", "verdicts", "den-1", "--tenant", "northline", "--url", service.URL, "--ca", "ca.pem"}
}

func TestAnAPIKeyIsReadHoweverItWasSaved(t *testing.T) {
	const key = "rck_EXAMPLE"
	args := keyedService(t, key)
	// This is what > writes in Windows PowerShell.
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(key + "\r\n")
	require.NoError(t, err)
	for _, saved := range []string{key, key + "\n", "\uFEFF" + key + "\r\n", wide} {
		require.NoError(t, os.WriteFile("api.key", []byte(saved), 0o600))
		for _, file := range []string{"api.key", "-"} {
			var out bytes.Buffer
			code := Run(t.Context(), append(args, "--api-key-file", file), strings.NewReader(saved), &out, &out)
			assert.Equal(t, exitOK, code, "%q in %s: %s", saved, file, &out)
		}
	}
}
