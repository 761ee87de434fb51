package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/catalog/catalogtest"
	"regioncheck/internal/coordinator/roster"
	"regioncheck/internal/protocol/challenge"
)

// An operator can put a verifier that was set aside back on probation while challenges still name it.
func TestAVerifierWhosePositionIsInDoubtDoesNotCount(t *testing.T) {
	c := catalog.New(catalogtest.New())
	verifier := &listed{member: roster.New(roster.Config{}).Member("den-1")}
	for standing, want := range map[catalog.Standing]api.Discard{
		catalog.SetAside:  api.DiscardSetAside,
		catalog.Probation: api.DiscardSetAside,
		catalog.Active:    api.DiscardDown, // left to the roster, which has never heard it
	} {
		require.NoError(t, c.Update(t.Context(), func(tx *catalog.Tx) error {
			verifier.entry = catalog.PutListing(tx, api.Listing{Verifier: "den-1"}, time.Now())
			catalog.Verifiers.Put(tx, "den-1", catalog.Verifier{Listing: verifier.entry, Standing: standing})
			return nil
		}))
		snapshot, err := c.Sync(t.Context())
		require.NoError(t, err)
		assert.Equal(t, want, healthOf(snapshot, verifier, challenge.Pick{Verifier: "den-1"}), standing)
	}
}
