//go:build known

package usage

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
)

// restored is a log that has had a recovery since its last verdict.
type restored struct{ *daily }

func (r restored) Head(ctx context.Context, tenant string) (ledger.Head, error) {
	head, err := r.daily.Head(ctx, tenant)
	head.Floor = 1 << 50
	return head, err
}

func TestKnownUsageThatAnEarlierReleaseLeftShortIsCompleteAfterARecovery(t *testing.T) {
	var complete bool
	withDaily(t, func(d *daily) {
		d.Ledger = restored{d}
		d.expired = 3
		require.NoError(d.t, d.Catalog.Update(d.t.Context(), func(tx *catalog.Tx) error {
			cursors.Put(tx, "north", 3)
			return nil
		}))
		complete = d.all().Complete
	})
	knowntest.Fails(t, "usage-short-before-the-upgrade", func(t require.TestingT) { require.False(t, complete) })
}
