package watch

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
)

// overtaker has another coordinator edit a server whenever a change has begun, up to so many times.
type overtaker struct {
	*rig
	left int
}

func (o *overtaker) Head(ctx context.Context, tenant string) (ledger.Head, error) {
	if o.left > 0 && o.editElsewhere(ctx, 100+o.left) == nil {
		o.left--
	}
	return o.rig.Head(ctx, tenant)
}

func (r *rig) editElsewhere(ctx context.Context, seconds int) error {
	other := r.coordinator()
	return other.Catalog.Update(ctx, func(tx *catalog.Tx) error {
		c, err := other.newChange(ctx, tx, cobalt)
		if err != nil {
			return err
		}
		edited := api.Server{Name: "busy", Placement: denver}
		edited.IntervalSeconds = seconds
		if _, err := c.put(edited); err != nil {
			return err
		}
		return c.finish()
	})
}

func TestSmallEditsOvertakeALongListOnlyOnce(t *testing.T) {
	r := newRig(t)
	edits := &overtaker{r, 10}
	r.Ledger = edits
	result, err := r.tenant.Enrol(t.Context(), listOf(2*partSize, 0))
	require.NoError(t, err)
	require.Equal(t, 2*partSize, result.Added)
	require.Equal(t, 9, edits.left)
	require.NoError(t, r.editElsewhere(t.Context(), 60))
}

func TestTheTurnOfACoordinatorThatDiedRunsOut(t *testing.T) {
	r := newRig(t)
	_, err := r.takeTurn(t.Context(), cobalt, time.Second)
	require.NoError(t, err)
	require.ErrorIs(t, r.editElsewhere(t.Context(), 60), errUnfinished)
	r.fail(10 * time.Second)
	require.NoError(t, r.editElsewhere(t.Context(), 60))
}
