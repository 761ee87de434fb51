package console

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/coordinator/web"
)

func TestALedgerThatAnswersIsNotDownThoughItWasLongUnheard(t *testing.T) {
	s := &service{Config: Config{Catalog: catalog.New(catalogtest.New())}}
	require.False(t, s.Catalog.Fresh())
	r := &web.Request{Request: httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), Key: new(catalog.APIKey)}
	health, err := s.ledgerHealth(r)
	require.NoError(t, err)
	assert.Equal(t, ledgerHealth{}, health)
}
