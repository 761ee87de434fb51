package watch

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/dataproof"
	"regioncheck/internal/protocol/wire"
)

func commitment(version byte) *dataproof.Commitment {
	return &dataproof.Commitment{Root: dataproof.Hash{version}, Blocks: 1000}
}

func (r *rig) setData(name, data string) {
	_, err := r.tenant.ChangeServer(r.t.Context(), name, api.ServerChange{Data: data})
	require.NoError(r.t, err)
}

// ofData is a check that asks for a version of the data, and proves it or not.
func ofData(version byte, proven bool) attempt {
	return attempt{
		terms: func(terms *challenge.Terms) { terms.Data = commitment(version) },
		lie:   func(_ int, report *wire.Report) { report.Data = proven },
	}
}

func TestOnlyAProofOfDataConfirmsAServerWithData(t *testing.T) {
	r := newRig(t)
	r.enrol("a")
	r.check("a", attempt{})
	r.setData("a", commitment(1).String())
	assert.Equal(t, "silent new", r.state("a"))
	require.Equal(t, api.Confirmed, r.check("a", attempt{}))
	assert.Equal(t, "silent new", r.state("a"))

	r.check("a", ofData(1, true))
	assert.Equal(t, "confirmed", r.state("a"))
	r.setData("a", commitment(2).String())
	assert.Equal(t, "silent new", r.state("a"), "the new commitment has not been proven")

	for range 3 {
		r.serve(interval)
		r.check("a", ofData(2, false))
	}
	assert.Equal(t, "unconfirmed data_not_proven", r.state("a"))
	r.check("a", ofData(2, true))
	assert.Equal(t, "confirmed", r.state("a"))
}

func TestACommitmentStaysUntilItIsEndedByName(t *testing.T) {
	r := newRig(t)
	data := func() string {
		s, _ := servers.Get(r.Catalog.Snapshot(), scoped(cobalt, "a"))
		return s.Data
	}
	_, err := r.tenant.EnrolCSV(t.Context(), []byte("name,country,site,lat,lon,commitment\na,US-CO,Denver,39.74,-104.99,"+commitment(1).String()))
	require.NoError(t, err)
	r.enrol("a")
	assert.Equal(t, commitment(1).String(), data())
	_, err = r.tenant.ChangeServer(t.Context(), "a", api.ServerChange{Data: "data1:short"})
	require.ErrorContains(t, err, "regioncheck data commit")
	r.setData("a", api.NoData)
	assert.Empty(t, data())
}
