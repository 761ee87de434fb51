package cli

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/pki/identity"
)

func TestAnUpgradeIsNotFinishedByACoordinatorOfTheEarlierRelease(t *testing.T) {
	old := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write([]byte(`{"active": 2, "supported": 2}`))
	}))
	defer old.Close()
	ca := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(ca, identity.EncodeCertificates(old.Certificate()), 0o600))
	var said bytes.Buffer
	assert.Equal(t, exitNo, Run(t.Context(), []string{"upgrade", "finish", "--url", old.URL, "--ca", ca, "--api-key", "key"}, nil, &said, &said))
	assert.Contains(t, said.String(), "still runs an earlier release")
}
