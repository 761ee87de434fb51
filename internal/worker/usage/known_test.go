//go:build known

package usage

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/ledger"
)

// expiredLog is a log whose five verdicts have all expired.
type expiredLog struct{}

func (expiredLog) Read(context.Context, ledger.Query) (ledger.Page, error) {
	return ledger.Page{Next: 5}, nil
}

func TestKnownUsageThatLacksExpiredVerdictsIsNotComplete(t *testing.T) {
	s := &Service{Ledger: expiredLog{}, Catalog: catalog.New(catalogtest.New())}
	complete, err := s.step(t.Context(), "north")
	require.NoError(t, err)
	knowntest.Fails(t, "usage-lacks-expired-verdicts", func(t require.TestingT) { require.False(t, complete) })
}
