package watch

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/agent"
	"regioncheck/internal/base/apitest"
)

// listener is an agent's service that keeps what it sends.
type listener struct {
	*client.Client
	ask   api.AgentAsk
	token string
}

func (l *listener) AgentChallenge(ctx context.Context, ask api.AgentAsk) (api.AgentChallenge, error) {
	l.ask = ask
	return l.Client.AgentChallenge(ctx, ask)
}

func (l *listener) Submit(_ context.Context, submission api.Submission) (*api.Verdict, error) {
	l.token = submission.Token
	return &api.Verdict{}, nil
}

func (r *rig) agent(name string) *agent.Agent {
	return &agent.Agent{
		Service: &listener{Client: r.stranger}, Tenant: cobalt, Name: name, Key: r.key(name), Log: slog.New(slog.DiscardHandler),
		Measure: func(context.Context, *api.Challenge) ([][]byte, error) { return nil, nil },
	}
}

func TestAFileIsEnrolledWholeOrNotAtAll(t *testing.T) {
	r := newRig(t)
	r.enrol("old")
	key := r.key("a").Public().String()
	good := "name,country,site,lat,lon,interval,key,rack\na,US-CO,Denver,39.74,-104.99,," + key + ",7\n\n"
	for row, want := range map[string]string{
		"b,US-ZZ,Denver,39.74,-104.99":                                    `line 4: there is no region "US-ZZ"`,
		"b,US-CO,Cheyenne,41.14,-104.82":                                  "is 15.6 km outside the promised region US-CO",
		"b,US-CO,Denver,-104.99,39.74":                                    "line 4: the position",
		"b,US-CO,Denver,NaN,-104.99":                                      "line 4: the position",
		"b,US-CO,Denver,39.74,-104.99,1":                                  "line 4: the interval",
		"b,US-CO,\"Den\nver\",39.74,-104.99":                              "line 4: the site",
		"=b,US-CO,Denver,39.74,-104.99":                                   "line 4: the server's name",
		"b,US-CO,Denver,39.74,-104.99,,ssh-rsa":                           "line 4: the key",
		"a,US-CO,Denver,39.74,-104.99":                                    `line 4: the name "a" is also at line 2`,
		"b,US-CO,Denver,39.74,-104.99,," + key:                            "line 4: the key is also at line 2",
		"b,US-CO,Denver,39.74,-104.99,," + r.key("old").Public().String(): "b and old have the same key",
	} {
		_, err := r.tenant.EnrolCSV(t.Context(), []byte(good+row))
		assert.ErrorContains(t, err, want)
		assert.Equal(t, "not enrolled", r.state("a"))
	}
	r.check("old", honest)
	result, err := r.tenant.EnrolCSV(t.Context(), []byte(good+"b,US-CO,Denver,39.74,-104.99\nold,US-CO,Denver,39.74,-104.99,1m"))
	require.NoError(t, err)
	assert.Equal(t, api.Enrolment{Added: 2, Unchanged: 1, Keyless: 1, IgnoredColumns: []string{"rack"}}, result)
	assert.Equal(t, "confirmed", r.state("old"), "an empty key keeps the one that it has")

	_, err = r.tenant.RemoveServers(t.Context(), []string{"a", "z"})
	apitest.RequireProblem(t, err, api.CodeNotFound, `"z"`)
	_, err = r.other.RemoveServers(t.Context(), []string{"a"})
	apitest.RequireProblem(t, err, api.CodeNotFound, `"a"`)
	assert.Equal(t, "silent new", r.state("a"))
}

func TestAJoinTokenAdmitsOnlyWhatItWasMadeFor(t *testing.T) {
	r := newRig(t)
	r.enrol("keyed")
	elsewhere := denver
	elsewhere.Site = "Boulder"
	_, err := r.tenant.Enrol(t.Context(), []api.Server{{Name: "listed", Placement: elsewhere}})
	require.NoError(t, err)
	create := func(as *client.Client, at *api.Placement) api.FleetToken {
		token, err := as.CreateFleetToken(t.Context(), api.NewFleetToken{Placement: at, Uses: 1, LifeSeconds: 3600})
		require.NoError(t, err)
		return token
	}
	join := func(token api.FleetToken, name, key string) error {
		_, err := r.stranger.JoinFleet(t.Context(), api.FleetJoin{Token: token.Secret, Tenant: cobalt, Name: name, Key: r.key(key).Public().String()})
		return err
	}
	forListed, forDenver := create(r.tenant, nil), create(r.tenant, &denver)
	apitest.RequireProblem(t, join(forListed, "new", "new"), api.CodeForbidden, "only listed servers")
	apitest.RequireProblem(t, join(forDenver, "listed", "listed"), api.CodeForbidden, "another site")
	apitest.RequireProblem(t, join(forDenver, "keyed", "new"), api.CodeConflict, "another key")
	apitest.RequireProblem(t, join(forDenver, "new", "keyed"), api.CodeConflict, "same key")
	apitest.RequireProblem(t, join(create(r.other, &denver), "new", "new"), api.CodeUnauthorized, "")
	require.NoError(t, join(forListed, "listed", "listed"))
	require.NoError(t, join(forDenver, "new", "new"))
	require.NoError(t, join(forDenver, "new", "new"), "a join whose answer was lost can be repeated")
	apitest.RequireProblem(t, join(forDenver, "more", "more"), api.CodeUnauthorized, "used up")

	revoked, expired := create(r.tenant, &denver), create(r.tenant, &denver)
	_, err = r.tenant.RevokeFleetToken(t.Context(), revoked.ID)
	require.NoError(t, err)
	apitest.RequireProblem(t, join(revoked, "more", "more"), api.CodeUnauthorized, "revoked")
	working, err := r.tenant.FleetTokens(t.Context())
	require.NoError(t, err)
	assert.Equal(t, []api.FleetToken{{ID: expired.ID, Placement: &denver, UsesLeft: 1, ExpiresAt: expired.ExpiresAt}}, working)
	r.fail(time.Hour)
	apitest.RequireProblem(t, join(expired, "more", "more"), api.CodeUnauthorized, "expired")
}

func TestOnlyTheAgentCanUseItsAsk(t *testing.T) {
	r := newRig(t)
	r.enrol("a", "b")
	a := r.agent("a")
	_, err := a.Check(t.Context())
	require.NoError(t, err)
	sent := a.Service.(*listener)
	assert.Equal(t, "the token", sent.token)

	repeat, err := r.stranger.AgentChallenge(t.Context(), sent.ask)
	require.NoError(t, err)
	assert.Empty(t, repeat.Token)
	assert.NotContains(t, string(repeat.SealedToken), "the token")
	for _, alter := range []func(*api.AgentAsk){
		func(ask *api.AgentAsk) { ask.ReplyKey = make([]byte, 32) },
		func(ask *api.AgentAsk) { ask.Name = "b" },
		func(ask *api.AgentAsk) { ask.Tenant = "other" },
		func(ask *api.AgentAsk) { ask.NowMs++ },
	} {
		ask := sent.ask
		alter(&ask)
		_, err = r.stranger.AgentChallenge(t.Context(), ask)
		apitest.RequireProblem(t, err, api.CodeUnauthorized, "")
	}
	r.fail(askLife + time.Second)
	_, err = r.stranger.AgentChallenge(t.Context(), sent.ask)
	apitest.RequireProblem(t, err, api.CodeUnavailable, "now_ms")

	_, err = r.tenant.RemoveServers(t.Context(), []string{"a"})
	require.NoError(t, err)
	_, err = a.Check(t.Context())
	apitest.RequireProblem(t, err, api.CodeUnauthorized, "")
}

func TestJoinsThatShareAChangeAreAnsweredAsIfAlone(t *testing.T) {
	r := newRig(t)
	token, err := r.tenant.CreateFleetToken(t.Context(), api.NewFleetToken{Placement: &denver, Uses: 2})
	require.NoError(t, err)
	var joins []*api.FleetJoin
	for _, each := range [][2]string{{"a", "a"}, {"a", "a"}, {"a", "b"}, {"clone", "a"}, {"bad name", "b"}, {"b", "b"}, {"c", "c"}} {
		joins = append(joins, &api.FleetJoin{Token: token.Secret, Tenant: cobalt, Name: each[0], Key: r.key(each[1]).Public().String()})
	}
	results := r.joinAll(joins)
	for i, want := range []string{"", "", "another key", "cloned", "name", "", "used up"} {
		if want == "" {
			assert.NoError(t, results[i].Err)
		} else {
			assert.ErrorContains(t, results[i].Err, want)
		}
	}
	assert.Len(t, serversOf(r.Catalog.Snapshot(), cobalt), 2)
}
