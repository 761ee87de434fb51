package cli

import (
	"bytes"
	"context"
	"encoding/pem"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"regioncheck/internal/base/version"
)

func TestEveryCommandHasAnExample(t *testing.T) {
	var visit func(*cobra.Command)
	visit = func(command *cobra.Command) {
		assert.NotEmpty(t, command.Short, command.CommandPath())
		if !command.HasSubCommands() {
			assert.Contains(t, command.Example, command.CommandPath())
		}
		for _, child := range command.Commands() {
			visit(child)
		}
	}
	visit(new(app).root())
}

func TestExitCodesWithoutACluster(t *testing.T) {
	for _, name := range []string{"URL", "CA", "API_KEY", "API_KEY_FILE", "JOIN_TOKEN"} {
		t.Setenv("REGIONCHECK_"+name, "")
	}
	t.Chdir(t.TempDir())
	const plan = `{"nodes": [{"name": "l1", "role": "ledger", "address": "l1.example.com:7400"},
		{"name": "c1", "role": "coordinator", "address": "c1.example.com:8443", "node_address": "c1.example.com:7401"}]`
	for _, c := range []struct {
		line, stdin string
		code        int
		says        string
	}{
		{"--version", "", exitOK, version.Release},
		{"verifiers drian v1", "", exitUsage, "unknown command"},
		{"region upload US-CO", "", exitUsage, "Usage: regioncheck region upload NAME FILE"},
		{"status", "", exitUsage, "--url"},
		{"keys rotate api", "", exitUsage, "invalid argument"},
		{"ledger --credentials c", "", exitUsage, `"data"`},
		{"verifier --credentials nowhere", "", exitFailed, "holds no credentials"},
		{"init c --plan -", plan + `, "sped": 300}`, exitFailed, "sped"},
		{"init c --plan -", plan + `, "lab": true}`, exitFailed, "lab"},
		{"init c --plan -", plan + `, "speed": 200}`, exitFailed, "--lab"},
		{"init c --plan - --lab", "\uFEFF" + plan + `, "speed": 200}`, exitOK, "REGIONCHECK_URL=https://c1.example.com:8443"},
		{"verifier --credentials c/nodes/l1", "", exitFailed, "run regioncheck ledger"},
	} {
		var out bytes.Buffer
		code := Run(t.Context(), strings.Fields(c.line), strings.NewReader(c.stdin), &out, &out)
		assert.Equal(t, c.code, code, c.line)
		assert.Contains(t, out.String(), c.says, c.line)
	}
}

func TestTheAuthorityAndTheKeyAreReadAsPowerShellSavesThem(t *testing.T) {
	t.Setenv("REGIONCHECK_CA", "")
	t.Chdir(t.TempDir())
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		assert.Equal(t, "Bearer rck_SECRET", r.Header.Get("Authorization"))
		_, _ = io.WriteString(w, `{"verdicts": []}`)
	}))
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	for file, text := range map[string]string{"ca.pem": string(authority), "key": "rck_SECRET\n"} {
		saved, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(text, "\n", "\r\n"))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(file, []byte(saved), 0o600))
	}

	var out bytes.Buffer
	args := []string{"audit", "--url", server.URL, "--api-key-file", "key"}
	assert.Equal(t, exitFailed, Run(t.Context(), args, nil, &out, &out))
	assert.Contains(t, out.String(), "--ca or $REGIONCHECK_CA")
	out.Reset()
	assert.Equal(t, exitOK, Run(t.Context(), append(args, "--ca", "ca.pem"), nil, &out, &out), out.String())
}

func TestInterruptingAFollowIsNoFailure(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	var out bytes.Buffer
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	args := []string{"audit", "--url", server.URL}
	assert.Equal(t, exitOK, Run(ctx, append(args, "--follow"), nil, &out, &out))
	assert.Empty(t, out.String())
	assert.NotEqual(t, exitOK, Run(ctx, args, nil, &out, &out), "a list that was cut short")
}
