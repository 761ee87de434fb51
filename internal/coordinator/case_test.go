package coordinator

import (
	"slices"
	"testing"
	"testing/synctest"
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
			assert.Equal(t, wants[found], verifier.discard(snapshot, standing.Revision(snapshot), time.Now().UnixMilli()), found)
		}
	}
}

func TestAReportThatWasVoidStaysVoid(t *testing.T) {
	stand := func(standing catalog.Standing) func(*catalog.Tx) {
		return func(tx *catalog.Tx) {
			v, _ := catalog.Verifiers.Read(tx, "den-1")
			v.SetStanding(tx, standing)
			catalog.Verifiers.Put(tx, "den-1", v)
		}
	}
	for name, changes := range map[string][]func(*catalog.Tx){
		"retired":        {stand(catalog.SetAside), func(tx *catalog.Tx) { catalog.Verifiers.Delete(tx, "den-1") }},
		"surveyed again": {stand(catalog.SetAside), stand(catalog.Probation), stand(catalog.Active)},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			submission := r.measure()
			for _, change := range changes {
				time.Sleep(time.Second)
				require.NoError(t, r.Catalog.Update(t.Context(), func(tx *catalog.Tx) error {
					change(tx)
					return nil
				}))
			}
			verdict := r.submit(submission)
			assert.NotEqual(t, api.Confirmed, verdict.Outcome, name)
			i := slices.IndexFunc(verdict.Evidence.Measurements, func(m api.Measurement) bool { return m.Verifier == "den-1" })
			assert.Equal(t, api.DiscardSetAside, verdict.Evidence.Measurements[i].Reason, name)
			if time.Sleep(time.Second); name != "retired" {
				assert.Equal(t, api.Confirmed, r.submit(r.measure()).Outcome, "a later challenge counts")
			}
		})
	}
}
