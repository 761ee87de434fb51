package fleet

import (
	"testing"
	"time"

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
	assert.Equal(t, "confirmed", r.state("a"), "a renewal keeps its state")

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

func TestAServerGetsFewTriesAtProvingItsData(t *testing.T) {
	r := newRig(t)
	r.enrol("a", "b", "keyed")
	r.setData("a", commitment(1).String())
	r.setData("b", commitment(1).String())
	for range dataBurst {
		_, err := r.agent("a").Check(t.Context())
		require.NoError(t, err)
	}
	s, _ := servers.Get(r.Catalog.Snapshot(), scoped(cobalt, "a"))
	got := func(s *server, from, over time.Duration, refusal error) (issued int) {
		for began, at := time.Now(), from; at < from+over; at += over / 1000 {
			_, _ = r.tries.spend(began.Add(at), cobalt, s, func() (*api.Challenge, error) { issued++; return nil, refusal })
		}
		return issued
	}
	require.NoError(t, r.tries.forget(t.Context()))
	assert.InDelta(t, 10*dataTries, got(s, 0, 10*interval, nil), 1)

	s, _ = servers.Get(r.Catalog.Snapshot(), scoped(cobalt, "b"))
	assert.Equal(t, 1000, got(s, 0, time.Second, api.Refuse(api.CodeNoCoverage, "none")), "a refusal spends no try")
	s, _ = servers.Get(r.Catalog.Snapshot(), scoped(cobalt, "keyed"))
	assert.Equal(t, 1000, got(s, 0, time.Second, nil))
}

func TestAsksThatOvertakeOneAnotherEarnNoTries(t *testing.T) {
	s := &server{Server: api.Server{Name: "a", Data: commitment(1).String(), Placement: api.Placement{IntervalSeconds: 60}}}
	var limit tries
	began, issued := time.Now(), 0
	for i := range 10_000 { // Every other ask read the clock 100 ms before the one that it follows.
		_, _ = limit.spend(began.Add(time.Duration(i%2)*100*time.Millisecond), cobalt, s, func() (*api.Challenge, error) { issued++; return new(api.Challenge), nil })
	}
	assert.Equal(t, dataBurst, issued)
}
