package coordinator

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/protocol/challenge"
)

func TestSpellingsOfOneMetroThatAreAlreadyListedCountOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		spellings := []string{"Denver", "denver", "DENVER"}
		var old []string
		require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
			for i, v := range r.colorado.Verifiers {
				listing := v.Listing
				listing.Metro = spellings[i%len(spellings)]
				old = append(old, catalog.PutListing(tx, listing, time.Now()))
				catalog.Verifiers.Put(tx, v.Verifier, catalog.Verifier{Listing: old[i], UDP: "192.0.2.1:1", Standing: catalog.Active})
				enrol.Nodes.Put(tx, v.Verifier, enrol.Node{Spec: api.NodeSpec{Name: v.Verifier, Role: "verifier", Metro: listing.Metro}})
			}
			return nil
		}))
		_, err := r.ask()
		require.Error(t, err, "before they are listed again")

		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go r.KeepWarm(ctx)
		time.Sleep(2 * warmEvery)
		_, err = r.ask()
		require.Error(t, err)
		snapshot, metros := r.Catalog.Snapshot(), map[string]int{}
		for _, v := range catalog.Verifiers.All(snapshot, "") {
			listing, _ := catalog.Listings.Get(snapshot, v.Listing)
			metros[listing.Metro]++
			require.True(t, strings.EqualFold("denver", listing.Metro))
		}
		require.Len(t, metros, 1)
		for _, id := range old {
			listing, _ := catalog.Listings.Get(snapshot, id)
			require.Equal(t, id, challenge.ListingIDOf(listing.Listing).String(), "old verdicts name it")
		}
	})
}
