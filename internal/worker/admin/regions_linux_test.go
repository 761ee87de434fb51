package admin

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/coordinator/web"
)

// parser notes that it has started, never finishes a file that says "slow", and refuses any other.
const parser = `#!/bin/sh
read -r file
if [ "$file" = slow ]; then echo >> "$0.started"; exec /bin/sleep 600; fi
echo '{"refusal": "parsed"}'
`

func TestATenantsUploadsLeaveAParserForAnother(t *testing.T) {
	program := filepath.Join(t.TempDir(), "parser")
	require.NoError(t, os.WriteFile(program, []byte(parser), 0o700)) //nolint:gosec // It is a program.
	c := catalog.New(catalogtest.New())
	require.NoError(t, c.Update(t.Context(), func(tx *catalog.Tx) error {
		for secret, tenant := range map[string]string{"a1": "a", "a2": "a", "b": "b"} {
			catalog.APIKeys.Put(tx, catalog.HashSecret(secret), catalog.APIKey{Tenant: tenant, Scopes: []api.Scope{api.ScopeRegions}})
		}
		return nil
	}))
	router := web.NewRouter(c)
	MountRegions(router, Config{Catalog: c, Program: program})
	put := func(ctx context.Context, key, file string) string {
		request, answer := httptest.NewRequestWithContext(ctx, http.MethodPut, "/v1/regions/r", strings.NewReader(file)), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+key)
		router.ServeHTTP(answer, request)
		return answer.Body.String()
	}
	started := func() int {
		lines, _ := os.ReadFile(program + ".started")
		return len(lines)
	}

	var uploads sync.WaitGroup
	defer uploads.Wait()
	ctx, leave := context.WithCancel(t.Context())
	defer leave()
	for _, key := range []string{"a1", "a1", "a2", "a2"} {
		uploads.Go(func() { put(ctx, key, "slow\n") })
	}
	require.Eventually(t, func() bool { return started() > 0 }, time.Minute, 10*time.Millisecond)
	assert.Contains(t, put(ctx, "b", "quick\n"), "parsed")
	assert.Equal(t, 1, started())
}
