package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/coordinator/standing"
	"regioncheck/internal/protocol/record"
)

// An operator can put a verifier that was set aside back on probation while challenges still name it.
func TestAVerifierWhosePositionIsInDoubtDoesNotCount(t *testing.T) {
	c := catalog.New(catalogtest.New())
	verifier := &listed{Verifier: &record.Verifier{Listing: api.Listing{Verifier: "den-1"}}}
	wants := map[catalog.Standing]api.Discard{catalog.SetAside: api.DiscardSetAside, catalog.Probation: api.DiscardSetAside}
	for _, found := range []catalog.Standing{catalog.Active, catalog.SetAside, catalog.Probation, catalog.Active} {
		require.NoError(t, c.Update(t.Context(), func(tx *catalog.Tx) error {
			verifier.entry = catalog.PutListing(tx, api.Listing{Verifier: "den-1"}, time.Now())
			catalog.Verifiers.Put(tx, "den-1", catalog.Verifier{Listing: verifier.entry, Standing: found})
			return nil
		}))
		snapshot, err := c.Sync(t.Context())
		require.NoError(t, err)
		for range 2 { // The second answer may be a remembered one.
			assert.Equal(t, wants[found], verifier.discard(snapshot, standing.Revision(snapshot)), found)
		}
	}
}
