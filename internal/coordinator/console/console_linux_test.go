package console_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/draw/drawtest"
	"regioncheck/lab/check/history"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/labtest"
	"regioncheck/lab/load"
)

const markup = `<b x="1">&amp;</b>`

// call returns an answer, or the code of its refusal.
func call(t *testing.T, as *client.Client, method, path string, body any) ([]byte, api.Code) {
	t.Helper()
	var answer []byte
	err := as.Do(t.Context(), method, path, body, &answer)
	if problem, ok := errors.AsType[*api.Problem](err); ok {
		return nil, problem.Code
	}
	require.NoError(t, err)
	return answer, ""
}

func TestTheConsoleAndThePicturesOnARealCluster(t *testing.T) {
	lab := labtest.Start(t, sandbox.Config{Tenants: []string{sandbox.Tenant, "other", "third"}, Coordinators: 2})
	var challenge string
	owned := 0
	for i := range 6 {
		result := lab.Play(load.Prover{Tenant: sandbox.Tenant, Region: "US-CO", Subject: markup + strconv.Itoa(i), Kind: history.Honest, Position: labtest.Denver})
		challenge = result.Verdict.Challenge
		owned++
		if result.Check.FirstLook != nil { // A check with no hint may look again, which saves a second verdict.
			owned++
		}
	}
	for i := range 5 {
		asker := lab.As(lab.APIKeys["third"])
		issued, err := lab.Challenge(asker, api.Ask{
			Region: "US-CO", Subject: markup, Context: "wager-" + strconv.Itoa(i), SubjectKey: "ed25519:11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo",
		})
		require.NoError(t, err)
		_, err = asker.Submit(t.Context(), api.Submission{Token: issued.Token})
		require.NoError(t, err)
	}
	admin, own, other := lab.Admin(), lab.As(lab.APIKeys[sandbox.Tenant]), lab.As(lab.APIKeys["other"])
	keyWith := func(tenant string, scope api.Scope) *client.Client {
		key, err := admin.CreateAPIKey(t.Context(), api.NewAPIKey{Tenant: tenant, Scopes: []api.Scope{scope}})
		require.NoError(t, err)
		return lab.As(key.Secret)
	}
	monitor, checker := keyWith("", api.ScopeMonitor), keyWith(sandbox.Tenant, api.ScopeCheck)
	drawn := "/v1/console/verdicts/" + challenge + "?width=400"

	t.Run("each key sees only what its scopes allow", func(t *testing.T) {
		const no, who = api.CodeForbidden, api.CodeUnauthorized
		for path, want := range map[string][]api.Code{
			"/console/":            {"", "", "", "", ""},
			"/console/types.d.ts":  {api.CodeNotFound, api.CodeNotFound, api.CodeNotFound, api.CodeNotFound, api.CodeNotFound},
			"/v1/console/key":      {who, "", "", "", ""},
			"/v1/console/activity": {who, no, "", "", ""},
			"/v1/console/verdicts": {who, no, no, "", ""},
			drawn:                  {who, no, no, api.CodeNotFound, ""},
		} {
			for i, as := range []*client.Client{lab.As(""), checker, monitor, other, own} {
				_, code := call(t, as, http.MethodGet, path, nil)
				assert.Equal(t, want[i], code, "%s with key %d", path, i)
			}
		}
		_, code := call(t, admin.Client, http.MethodPost, "/v1/console/peer-activity", struct{}{})
		assert.Equal(t, who, code)
		for as, want := range map[*client.Client]string{own: `[{}]`, other: `[{"gone":true}]`} {
			removed, _ := call(t, as, http.MethodPost, "/v1/console/removed", []string{challenge})
			assert.JSONEq(t, want, string(removed))
		}
		list, _ := call(t, other, http.MethodGet, "/v1/console/verdicts", nil)
		assert.JSONEq(t, `{"verdicts":[]}`, string(list))
	})

	t.Run("activity adds up every coordinator", func(t *testing.T) {
		totalFor := func(as *client.Client) (verdicts int, p99Ms float64) {
			var activity struct {
				Total struct {
					Outcomes map[string]int `json:"outcomes"`
					P99Ms    float64        `json:"p99_ms"`
				} `json:"total"`
			}
			require.NoError(t, as.Do(t.Context(), http.MethodGet, "/v1/console/activity", nil, &activity))
			return activity.Total.Outcomes["CONFIRMED"] + activity.Total.Outcomes["INCONCLUSIVE"], activity.Total.P99Ms
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, lab.Await(ctx, func(context.Context) error {
			if n, p99Ms := totalFor(monitor); n != owned+5 || p99Ms == 0 {
				return fmt.Errorf("the history has %d of %d verdicts, with a p99 of %v ms", n, owned+5, p99Ms)
			}
			if n, _ := totalFor(own); n != owned {
				return errors.New("the tenant does not see its own")
			}
			return nil
		}))
		n, p99Ms := totalFor(other)
		assert.Zero(t, n)
		assert.Zero(t, p99Ms)
	})

	t.Run("a map takes only places", func(t *testing.T) {
		label, _ := json.Marshal(markup)
		var svg string
		require.NoError(t, own.Do(t.Context(), http.MethodPost, "/v1/console/map?width=900",
			[]byte(`[{"label":`+string(label)+`,"position":{"lat":90,"lon":180},"counts":[1,0,0,0,2]}]`), &svg))
		assert.Equal(t, "3 "+markup, drawtest.Read(t, []byte(svg)).Words())
		for body, want := range map[string]api.Code{
			`[]`: api.CodeBadRequest, `{`: api.CodeBadRequest, `[{"position":{"lat":91}}]`: api.CodeBadRequest, `[{"counts":[-1,0,0,0,0]}]`: api.CodeBadRequest,
			"[" + strings.Repeat("{},", 5000) + "{}]": api.CodeBadRequest, strings.Repeat(" ", 1<<20+1): api.CodeTooLarge,
		} {
			_, code := call(t, own, http.MethodPost, "/v1/console/map?width=900", []byte(body))
			assert.Equal(t, want, code, "%.40s", body)
		}
	})

	dir := t.TempDir()
	run := func(t *testing.T, code int, args ...string) string {
		t.Helper()
		ended := lab.Run(lab.Env(lab.APIKeys[sandbox.Tenant]), dir, args...)
		require.Equal(t, code, ended.Code, "%v\n%s", args, ended)
		return ended.String()
	}
	t.Run("audit finds a context", func(t *testing.T) {
		third := lab.APIKeys["third"]
		assert.Equal(t, 2, strings.Count(run(t, 0, "audit", "--context", "wager-3", "--api-key", third), "\n"))
		assert.Equal(t, 1, strings.Count(run(t, 0, "audit", "--context", "wager", "--api-key", third), "\n"))
	})
	t.Run("explain draws a verdict", func(t *testing.T) {
		assert.Contains(t, run(t, 0, "explain", challenge), "Drawn in "+challenge+".svg")
		written, err := os.ReadFile(filepath.Join(dir, challenge+".svg"))
		require.NoError(t, err)
		assert.Contains(t, drawtest.Read(t, written).Words(), "Subject: "+markup)
		assert.Equal(t, string(written), run(t, 0, "explain", challenge, "--svg", "-"))
		assert.Contains(t, run(t, 0, "explain", challenge, "--json"), `"sentence": "`)
		run(t, 2, "explain", "../"+challenge)
		run(t, 1, "explain", strings.Repeat("0", len(challenge)))
	})
	t.Run("coverage uses the verifiers in service", func(t *testing.T) {
		assert.Regexp(t, `abq-1 +no challenge is issued: a single point of failure`, run(t, 0, "coverage", "US-CO", "--access=0.1ms", "--stretch=1.025"))
		assert.FileExists(t, filepath.Join(dir, "US-CO-coverage.svg"))
		assert.Contains(t, run(t, 3, "coverage", "US-CO", "--without", "abq-*", "--json"), `"not_surrounded": 1`)
		require.NoError(t, lab.Drain(true, "abq-1"))
		assert.Contains(t, run(t, 3, "coverage", "US-CO"), "No challenge is issued for US-CO")
		run(t, 1, "coverage", "US-CO", "--without", "albuquerque")
		run(t, 1, "coverage", "US-ZZ")
		for _, flag := range []string{"--stretch=0.9", "--stretch=NaN", "--access=-1ms", "--access=3", "--min-verifiers=9"} {
			run(t, 2, "coverage", "US-CO", flag)
		}
	})
}

func TestTheOverviewKeepsRegionsApartAndOwnsUpToARestart(t *testing.T) {
	lab := labtest.Start(t, sandbox.Config{Tenants: []string{sandbox.Tenant, "other"}, Coordinators: 2})
	own, other := lab.As(lab.APIKeys[sandbox.Tenant]), lab.As(lab.APIKeys["other"])
	_, err := other.PutRegion(t.Context(), "US-CO", []byte(`{"type":"Polygon","coordinates":[[[10,50],[12,50],[12,52],[10,52],[10,50]]]}`), api.RegionOptions{})
	require.NoError(t, err)
	look := func(c *assert.CollectT, as *client.Client) (regions []string, starts map[string]time.Time) {
		var activity struct {
			Regions []struct {
				Name string `json:"name"`
			} `json:"regions"`
			Started []struct {
				Name string    `json:"name"`
				At   time.Time `json:"at"`
			} `json:"started"`
		}
		require.NoError(c, as.Do(t.Context(), http.MethodGet, "/v1/console/activity", nil, &activity))
		for _, region := range activity.Regions {
			regions = append(regions, region.Name)
		}
		starts = map[string]time.Time{}
		for _, start := range activity.Started {
			starts[start.Name] = start.At
		}
		return regions, starts
	}

	var savedAt time.Time
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		ask := api.Ask{Region: "US-CO", Subject: rand.Text(), SubjectKey: "ed25519:11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo"}
		brief, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		_, _ = other.Challenge(brief, ask) // No verifiers surround its region, and refusals are counted too.
		issued, err := own.Challenge(t.Context(), ask)
		require.NoError(c, err)
		verdict, err := own.Submit(t.Context(), api.Submission{Token: issued.Token})
		require.NoError(c, err)
		savedAt = verdict.SavedAt
		for as, want := range map[*client.Client][]string{lab.Admin().Client: {"US-CO", "other/US-CO"}, own: {"US-CO"}, other: {"US-CO"}} {
			regions, _ := look(c, as)
			assert.Equal(c, want, regions)
		}
	}, time.Minute, 200*time.Millisecond)

	require.NoError(t, lab.Restart("coordinator-2"))
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		_, starts := look(c, own)
		require.Len(c, starts, 2)
		assert.True(c, starts["coordinator-1"].Before(starts["coordinator-2"]))
		assert.WithinRange(c, starts["coordinator-2"], savedAt.Add(-time.Second), savedAt.Add(time.Minute))
	}, time.Minute, 200*time.Millisecond)
}
