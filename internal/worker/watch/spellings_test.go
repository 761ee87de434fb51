package watch

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
)

func TestSpellingsOfASiteAreJoinedAndThoseOfALabelOrNameRefused(t *testing.T) {
	r := newRig(t)
	enrol := func(rows string) error {
		_, err := r.tenant.EnrolCSV(t.Context(), []byte("name,site,labels,country,lat,lon\n"+rows))
		return err
	}
	const at = ",US-CO,39.74,-104.99\n"
	require.NoError(t, enrol("a,DENVER,acme"+at+"b,Denver,acme"+at+"c,Denver,"+at+"d,Dacono,"+at))
	status, err := r.tenant.FleetStatus(t.Context(), api.FleetQuery{Site: "denver"})
	require.NoError(t, err)
	assert.Len(t, status.Servers, 3)
	require.Len(t, status.Sites, 2)
	assert.Equal(t, "Denver", status.Sites[1].Site)
	assert.Equal(t, 3, status.Sites[1].States[status.Servers[0].State])

	assert.ErrorContains(t, enrol("c,Denver,Acme"+at), "two spellings of one label")
	assert.ErrorContains(t, enrol("A,Denver,"+at), "two spellings of one server")
	_, err = r.tenant.CreateFleetToken(t.Context(), api.NewFleetToken{Uses: 1, Placement: &api.Placement{
		Region: "US-CO", Site: "Denver", Position: api.Point{Lat: 39.74, Lon: -104.99}, Labels: []string{"ACME"},
	}})
	assert.ErrorContains(t, err, "two spellings of one label")
	assert.NoError(t, enrol("a,Denver,Acme"+at+"b,Denver,Acme"+at))
}
