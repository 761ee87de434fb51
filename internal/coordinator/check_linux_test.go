package coordinator_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/evidence"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/labtest"
	"regioncheck/lab/load"
)

type cluster struct {
	*labtest.Lab
	northline, eastline *client.Client
	subjectKey          string
}

func TestOnARunningCluster(t *testing.T) {
	lab := labtest.Start(t, sandbox.Config{Coordinators: 2, Tenants: []string{sandbox.Tenant, "eastline"}})
	c := &cluster{lab, lab.As(lab.APIKeys[sandbox.Tenant]), lab.As(lab.APIKeys["eastline"]), recordtest.NewSigner(t).Public().String()}
	t.Run("a bad request is refused and saves nothing", c.badRequests)
	t.Run("a resubmission gets the first verdict", c.resubmission)
	t.Run("racing submissions get one verdict", c.race)
	t.Run("each item of a batch gets what it would alone", c.batch)
	t.Run("the gate passes Denver and not Cheyenne", c.gate)
	t.Run("the audit log pages, filters and follows", c.audit)
	t.Run("a tenant cannot read another's verdicts", c.closed)
	t.Run("a new region version leaves a challenge in flight alone", c.regionChange)
}

func requireCode(t *testing.T, want api.Code, err error, what ...any) {
	t.Helper()
	problem, ok := errors.AsType[*api.Problem](err)
	require.True(t, ok, "%v: got %v, want %s", what, err, want)
	require.Equal(t, want, problem.Code, "%v: %s", what, problem.Detail)
}

func (c *cluster) ask(subject string) api.Ask {
	return api.Ask{Region: "US-CO", Subject: subject, SubjectKey: c.subjectKey}
}

func (c *cluster) challenge(t *testing.T, tenant *client.Client, subject string) *api.Challenge {
	t.Helper()
	issued, err := client.Retry(t.Context(), 10*time.Second, func(ctx context.Context) (*api.Challenge, error) {
		return tenant.Challenge(ctx, c.ask(subject))
	})
	require.NoError(t, err)
	return issued
}

// unmeasured returns the verdict of a challenge that is submitted with no reports.
func (c *cluster) unmeasured(t *testing.T, tenant *client.Client, subject string) *api.Verdict {
	t.Helper()
	verdict, err := tenant.Submit(t.Context(), api.Submission{Token: c.challenge(t, tenant, subject).Token})
	require.NoError(t, err)
	require.Equal(t, api.ReasonTooFewVerifiers, verdict.Reason)
	return verdict
}

func (c *cluster) fromDenver() (result load.Result) {
	c.Unspoiled(func() { result = c.Check(labtest.Denver) })
	return result
}

func (c *cluster) badRequests(t *testing.T) {
	ask := func(edit func(*api.Ask)) api.Ask {
		ask := c.ask("alice")
		edit(&ask)
		return ask
	}
	misspelt, err := json.Marshal(c.ask("alice"))
	require.NoError(t, err)
	misspelt = append([]byte(`{"policy":{"ancor":true},`), misspelt[1:]...)
	token := c.challenge(t, c.northline, "alice").Token
	for i, test := range []struct {
		path string
		body any
		want api.Code
	}{
		{"/v1/challenges", []byte("{"), api.CodeBadRequest},
		{"/v1/challenges", misspelt, api.CodeBadRequest},
		{"/v1/challenges", []byte(strings.Repeat(" ", api.MaxCheckBytes+1)), api.CodeTooLarge},
		{"/v1/challenges", ask(func(a *api.Ask) { a.Region = "US-ZZ" }), api.CodeUnknownRegion},
		{"/v1/challenges", ask(func(a *api.Ask) { a.Subject = "" }), api.CodeBadRequest},
		{"/v1/challenges", ask(func(a *api.Ask) { a.Context = strings.Repeat("x", api.MaxContextBytes+1) }), api.CodeBadRequest},
		{"/v1/challenges", ask(func(a *api.Ask) { a.Hint = &api.Point{Lat: -105, Lon: 39} }), api.CodeBadRequest},
		{"/v1/challenges", ask(func(a *api.Ask) { a.ExpectAddress = api.Addresses{"192.0.2.1:80"} }), api.CodeBadRequest},
		{"/v1/challenges", ask(func(a *api.Ask) { a.ExpectAddress = api.Addresses{""} }), api.CodeBadRequest},
		{"/v1/challenges", ask(func(a *api.Ask) { a.ExpectAddress = api.Addresses{} }), api.CodeBadRequest},
		{"/v1/challenges", ask(func(a *api.Ask) { a.FreshSeconds = new(0) }), api.CodeBadRequest},
		{"/v1/challenges", ask(func(a *api.Ask) { a.Policy.Waive = []api.Waiver{"Anchor"} }), api.CodeBadRequest},
		{"/v1/challenges", ask(func(a *api.Ask) { a.Policy = api.Policy{Anchor: true, Waive: []api.Waiver{api.WaiveAnchor}} }), api.CodeBadRequest},
		{"/v1/challenges", ask(func(a *api.Ask) { a.Policy.MinVerifiers = 3 }), api.CodeBadRequest},
		{"/v1/challenges", ask(func(a *api.Ask) { a.Policy.MinVerifiers = 6 }), api.CodeNoCoverage},
		{"/v1/challenges", ask(func(a *api.Ask) { a.SubjectKey = "rsa:AAAA" }), api.CodeBadKey},
		{"/v1/challenges", ask(func(a *api.Ask) { a.SubjectKey = "ed25519:AQ" + strings.Repeat("A", 41) }), api.CodeBadKey},
		{"/v1/verdicts", api.Submission{}, api.CodeBadToken},
		{"/v1/verdicts", api.Submission{Token: token[:len(token)-4]}, api.CodeBadToken},
		{"/v1/verdicts", api.Submission{Token: token, Reports: [][]byte{{1, 2, 3}}}, api.CodeBadReport},
		{"/v1/audit", nil, api.CodeMethodNotAllowed},
		{"/v2/verdicts", nil, api.CodeNotFound},
	} {
		requireCode(t, test.want, c.Settled(func() error { return c.northline.Do(t.Context(), http.MethodPost, test.path, test.body, nil) }), i)
	}
	for _, query := range []string{"limit=0", "limit=1001", "after=-1", "subjet=alice", "subject=", "from=yesterday", "after=1&after=2",
		"from=2027-01-05T00:00:00Z&to=2027-01-05T00:00:00Z"} {
		requireCode(t, api.CodeBadRequest, c.northline.Do(t.Context(), http.MethodGet, "/v1/audit?"+query, nil, nil), query)
	}
	for _, key := range []string{"", "rck_unknown"} {
		_, err = c.As(key).Challenge(t.Context(), c.ask("alice"))
		requireCode(t, api.CodeUnauthorized, err)
	}
	head, err := c.northline.Head(t.Context())
	require.NoError(t, err)
	assert.Zero(t, head.Seq)
}

func (c *cluster) resubmission(t *testing.T) {
	first := c.fromDenver()
	require.Equal(t, api.Confirmed, first.Verdict.Outcome)
	other := c.Check(labtest.Cheyenne)
	for _, reports := range [][][]byte{first.Submission.Reports, nil, other.Submission.Reports, {[]byte("junk")}} {
		again, err := c.As("").Submit(t.Context(), api.Submission{Token: first.Submission.Token, Reports: reports, WithEvidence: true})
		require.NoError(t, err)
		assert.Equal(t, first.Verdict, again)
	}
}

func (c *cluster) race(t *testing.T) {
	stolen := c.fromDenver().Submission.Reports
	token := c.challenge(t, c.northline, "racer").Token
	verdicts := make([]*api.Verdict, 12)
	var racers sync.WaitGroup
	for i := range verdicts {
		racer := c.As("")
		racers.Go(func() {
			var err error
			verdicts[i], err = racer.Submit(t.Context(), api.Submission{Token: token, Reports: stolen[:i%len(stolen)], WithEvidence: true})
			assert.NoError(t, err)
		})
	}
	racers.Wait()
	page, err := c.northline.Audit(t.Context(), api.AuditQuery{Subject: "racer"})
	require.NoError(t, err)
	require.Len(t, page.Verdicts, 1)
	assert.Equal(t, api.Inconclusive, page.Verdicts[0].Outcome)
	for _, verdict := range verdicts {
		assert.Equal(t, &page.Verdicts[0], verdict)
	}
}

func firstOf(problems ...*api.Problem) error {
	if first := cmp.Or(problems...); first != nil {
		return first
	}
	return nil
}

func (c *cluster) batch(t *testing.T) {
	var challenges []api.Result[api.Challenge]
	asks := []any{c.ask("one"), map[string]int{"region": 7}, c.ask(""), c.ask("two")}
	require.NoError(t, c.Settled(func() error {
		challenges = nil
		require.NoError(t, c.northline.Do(t.Context(), http.MethodPost, "/v1/challenges/batch", asks, &challenges))
		require.Len(t, challenges, 4)
		return firstOf(challenges[0].Problem, challenges[3].Problem)
	}))
	requireCode(t, api.CodeBadRequest, challenges[1].Problem)
	requireCode(t, api.CodeBadRequest, challenges[2].Problem)

	measured, one, two := c.Check(labtest.Denver), challenges[0].OK, challenges[3].OK
	var verdicts []api.Result[api.Verdict]
	require.NoError(t, c.Settled(func() error {
		verdicts = nil
		require.NoError(t, c.As("").Do(t.Context(), http.MethodPost, "/v1/verdicts/batch", []api.Submission{
			{Token: two.Token}, {Token: "forged"}, measured.Submission, {Token: one.Token, Reports: [][]byte{nil}},
			{Token: two.Token, Reports: measured.Submission.Reports},
		}, &verdicts))
		return firstOf(verdicts[0].Problem, verdicts[2].Problem, verdicts[4].Problem)
	}))
	assert.Equal(t, "two", verdicts[0].OK.Subject)
	requireCode(t, api.CodeBadToken, verdicts[1].Problem)
	assert.Equal(t, measured.Verdict.Token, verdicts[2].OK.Token)
	requireCode(t, api.CodeBadReport, verdicts[3].Problem)
	assert.Equal(t, verdicts[0], verdicts[4])

	requireCode(t, api.CodeTooLarge, c.northline.Do(t.Context(), http.MethodPost, "/v1/challenges/batch", make([]api.Ask, api.MaxBatch+1), nil))
}

func (c *cluster) gate(t *testing.T) {
	gate := &evidence.Gate{Keys: c.northline.Keys, Lab: true}
	pass := func(v *api.Verdict) error {
		_, err := gate.Pass(t.Context(), v.Token, evidence.Want{Tenant: sandbox.Tenant, Subject: v.Subject, Region: "US-CO", AnySubjectKey: true})
		return err
	}
	denver := c.fromDenver().Verdict
	require.NoError(t, pass(denver))
	require.ErrorAs(t, pass(c.Check(labtest.Cheyenne).Verdict), new(*evidence.NotConfirmedError))
	gate.Lab = false
	require.ErrorIs(t, pass(denver), evidence.ErrLab)
}

func (c *cluster) audit(t *testing.T) {
	var saved []*api.Verdict
	for i := range 5 {
		time.Sleep(5 * time.Millisecond) // so that their times differ
		saved = append(saved, c.unmeasured(t, c.eastline, fmt.Sprint("b&b=", i%2)))
	}
	read := func(query api.AuditQuery) (seqs []uint64) {
		for {
			page, err := c.eastline.Audit(t.Context(), query)
			require.NoError(t, err)
			for _, v := range page.Verdicts {
				seqs = append(seqs, v.Seq)
			}
			if query.After = page.Next; !page.More {
				return seqs
			}
		}
	}
	assert.Equal(t, []uint64{1, 2, 3, 4, 5}, read(api.AuditQuery{Limit: 2}))
	assert.Equal(t, []uint64{2, 4}, read(api.AuditQuery{Limit: 1, Subject: "b&b=1"}))
	assert.Equal(t, []uint64{2, 3}, read(api.AuditQuery{From: saved[1].SavedAt, To: saved[3].SavedAt}))

	tail := make(chan *api.AuditPage)
	go func() {
		page, err := c.eastline.Audit(t.Context(), api.AuditQuery{After: 5, Wait: api.MaxAuditWait})
		assert.NoError(t, err)
		tail <- page
	}()
	next := c.unmeasured(t, c.eastline, "late")
	page := <-tail
	require.Len(t, page.Verdicts, 1)
	assert.Equal(t, next.Token, page.Verdicts[0].Token)
}

func (c *cluster) closed(t *testing.T) {
	theirs := c.unmeasured(t, c.northline, "secret")
	_, err := c.eastline.Verdict(t.Context(), theirs.Challenge)
	requireCode(t, api.CodeNotFound, err)
	page, err := c.eastline.Audit(t.Context(), api.AuditQuery{})
	require.NoError(t, err)
	assert.False(t, slices.ContainsFunc(page.Verdicts, func(v api.Verdict) bool { return v.Tenant != "eastline" }))

	posing, err := client.New(client.Config{URLs: c.URLs, RootCAs: c.Roots(), APIKey: c.APIKeys["eastline"], Tenant: sandbox.Tenant})
	require.NoError(t, err)
	defer posing.Close()
	_, err = posing.Audit(t.Context(), api.AuditQuery{})
	requireCode(t, api.CodeForbidden, err)
}

func (c *cluster) regionChange(t *testing.T) {
	regionOf := func(v *api.Verdict) string {
		_, err := (&evidence.Gate{Keys: c.eastline.Keys, Lab: true}).Pass(t.Context(), v.Token,
			evidence.Want{Tenant: "eastline", Subject: "carol", Region: "US-CO", AnySubjectKey: true})
		unconfirmed, ok := errors.AsType[*evidence.NotConfirmedError](err)
		require.True(t, ok, err)
		return unconfirmed.Claims.RegionHash
	}
	old := regionOf(c.unmeasured(t, c.eastline, "carol"))
	inFlight := c.challenge(t, c.eastline, "carol")
	_, err := c.eastline.PutRegion(t.Context(), "US-CO",
		[]byte(`{"type":"Polygon","coordinates":[[[-108,38],[-103,38],[-103,40],[-108,40],[-108,38]]]}`), api.RegionOptions{})
	require.NoError(t, err)
	verdict, err := c.eastline.Submit(t.Context(), api.Submission{Token: inFlight.Token})
	require.NoError(t, err)
	assert.Equal(t, old, regionOf(verdict))
	assert.Eventually(t, func() bool { return regionOf(c.unmeasured(t, c.eastline, "carol")) != old }, 10*time.Second, 50*time.Millisecond)
}
