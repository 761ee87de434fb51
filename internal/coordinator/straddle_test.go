package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog/catalogtest"
)

func TestACheckThatStraddlesTheFinishOfAnUpgradeHasOneVerdict(t *testing.T) {
	store := catalogtest.NewAt(version.Floor)
	r := newRigOn(t, store)
	submit := func(s *api.Submission) *api.Verdict {
		verdict, err := r.Submit(t.Context(), s)
		require.NoError(t, err)
		require.Equal(t, api.Confirmed, verdict.Outcome)
		return verdict
	}
	early, late := r.measure(), r.measure()
	first := submit(early)

	store.Finish()
	_, err := r.Catalog.Sync(t.Context())
	require.NoError(t, err)
	require.Equal(t, first, submit(early))
	second := submit(late)
	require.Equal(t, second, submit(late), "though the repeat drew another tag")
}
