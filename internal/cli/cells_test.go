package cli

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestMistakesAboutCellsAreNamed(t *testing.T) {
	for _, name := range []string{"URL", "CA", "API_KEY", "API_KEY_FILE", "CELLS"} {
		t.Setenv("REGIONCHECK_"+name, "")
	}
	t.Chdir(t.TempDir())
	const replica = `{"name": "l1", "role": "ledger", "address": "127.0.0.1:%d"}`
	verifier := func(lat int) string {
		return fmt.Sprintf(`{"name": "v1", "role": "verifier", "address": "127.0.0.1:9", "metro": "A", "position": {"lat": %d, "lon": 1}, "error_km": 1}`, lat)
	}
	cell := func(name string, port int, more ...string) string {
		coordinator := fmt.Sprintf(`{"name": "c1", "role": "coordinator", "address": "127.0.0.2:%d", "node_address": "127.0.0.3:%[1]d"}`, port)
		return fmt.Sprintf(`{"name": %q, "nodes": [%s]}`, name, strings.Join(append(more, fmt.Sprintf(replica, port), coordinator), ","))
	}
	plan := func(shared string, cells ...string) string {
		return fmt.Sprintf(`{"nodes": [%s], "cells": [%s]}`, shared, strings.Join(cells, ","))
	}
	const listed = `{"name": "us", "urls": ["https://127.0.0.2:1"], "api_key_file": "lost.key"}`
	us, eu := cell("us", 1), cell("eu", 2)
	for _, c := range []struct {
		line, file string
		code       int
		says       string
	}{
		{"init all --plan f", plan("", us, cell("US", 2)), exitFailed, "two cells are called US"},
		{"init all --plan f", plan("", cell("../us", 1)), exitFailed, "the cell's name"},
		{"init all --plan f", plan(fmt.Sprintf(replica, 3), us), exitFailed, "cells share only verifiers"},
		{"init all --plan f", plan("", us, cell("eu", 1)), exitFailed, "are both at"},
		{"init all --plan f", plan("", cell("us", 1, verifier(1)), cell("eu", 2, verifier(2))), exitFailed, "differ about the position"},
		{"init all --plan f", plan(verifier(1), us), exitOK, "Made 1 of 1"},
		{"apply all --plan f --cells all/cells.json", plan(verifier(1), us, eu), exitFailed, "make a new cell with init"},
		{"apply all --plan f --cells all/cells.json", plan(verifier(1)), exitFailed, `the plan has the cells []`},
		{"init all --plan f", plan(verifier(1), us, eu), exitOK, "Made 1 of 2"},

		{"status --cells all/cells.json --cell br", "", exitUsage, "only us, eu"},
		{"status --cells all/cells.json --api-key rck_SECRET", "", exitUsage, "must not be sent to the others"},
		{"status --cells all/cells.json --url https://127.0.0.2:1", "", exitUsage, "leave those out"},
		{"status --cell us", "", exitUsage, "needs --cells"},
		{"status --cells f", `{"cells": []}`, exitFailed, "names no cell"},
		{"status --cells f", `{"version": 2, "cells": []}`, exitFailed, "a later release"},
		{"status --cells f", `{"cells": [{"name": "us", "url": "https://127.0.0.2:1"}]}`, exitFailed, "url"},
		{"status --cells f", `{"cells": [` + listed + `,` + strings.Replace(listed, "us", "eu", 1) + `]}`, exitFailed, "of both us and eu"},
		{"status --cells f --json", "\uFEFF{\"cells\": [\r\n" + listed + `]}`, exitFailed, `"error": "read the API key`},

		{"verifier --credentials all/us/nodes/v1 --other-cell all/eu/nodes/v1", "", exitFailed, "needs --listen"},
		{"verifier --credentials a --other-cell b --listen 127.0.0.1:0 --listen-websocket 127.0.0.1:0", "", exitFailed, "needs --tls-cert"},
		{"verifier --credentials all/us/nodes/v1 --other-cell all/us/nodes/v1/ --listen 127.0.0.1:0", "", exitFailed, "named twice"},
		{"verifier --credentials all/us/nodes/l1 --other-cell nowhere --listen 127.0.0.1:0", "", exitFailed, "the cell of nowhere"},
	} {
		require.NoError(t, os.WriteFile("f", []byte(c.file), 0o600))
		var out bytes.Buffer
		assert.Equal(t, c.code, Run(t.Context(), strings.Fields(c.line), nil, &out, &out), c.line)
		assert.Contains(t, out.String(), c.says, c.line)
	}
}
