package cli_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/labtest"
)

func TestARegulatorFollowsItsOwnRegionAndNoOther(t *testing.T) {
	lab, dir, ctx := labtest.Start(t, sandbox.Config{}), t.TempDir(), t.Context()
	run := func(key string, code int, line string) string {
		t.Helper()
		command := lab.Command(lab.Env(key), strings.Fields(line)...)
		var stderr strings.Builder
		command.Dir, command.Stderr = dir, &stderr
		out, _ := command.Output()
		require.Equal(t, code, command.ProcessState.ExitCode(), "%s\n%s", line, &stderr)
		return strings.TrimSpace(string(out))
	}
	refusal := func(_ any, err error) api.Code {
		if problem, refused := errors.AsType[*api.Problem](err); refused {
			return problem.Code
		}
		return ""
	}
	const create = "api-keys create --tenant " + sandbox.Tenant
	run(lab.AdminKey, 1, create+" --scope feed,audit --region US-CO")
	run(lab.AdminKey, 1, create+" --scope feed --region US-ZZ")
	run(lab.AdminKey, 1, create+" --scope feed --expires 2020-01-01")
	secret := run(lab.AdminKey, 0, create+" --scope feed --region US-CO --expires 2999-01-01")
	brief := lab.As(run(lab.AdminKey, 0, create+" --scope feed --expires "+time.Now().Add(5*time.Second).UTC().Format(time.RFC3339)))
	assert.Equal(t, api.CodeBadRequest, refusal(lab.Admin().CreateAPIKey(ctx, api.NewAPIKey{Tenant: sandbox.Tenant, Scopes: []api.Scope{api.ScopeFeed}, Regions: []string{}})))
	regulator, book := lab.As(secret), lab.As(run(lab.AdminKey, 0, create+" --scope check,regions,erase"))

	_, err := book.PutRegion(ctx, "US-CO-2", []byte(`{"type":"Polygon","coordinates":[[[-109,37],[-102,37],[-102,41],[-109,41],[-109,37]]]}`), api.RegionOptions{})
	require.NoError(t, err)
	key := recordtest.NewSigner(t).Public().String()
	check := func(region, subject string) *api.Verdict {
		issued, err := lab.Challenge(book, api.Ask{Region: region, Subject: subject, SubjectKey: key, Context: "wager of " + subject})
		require.NoError(t, err)
		verdict, err := book.Submit(ctx, api.Submission{Token: issued.Token})
		require.NoError(t, err)
		return verdict
	}
	own, other := check("US-CO", "ann"), check("US-CO-2", "bob")

	page, err := regulator.Feed(ctx, api.FeedQuery{})
	require.NoError(t, err)
	require.Len(t, page.Verdicts, 1)
	ann := page.Verdicts[0]
	assert.Equal(t, []any{own.Finding, "wager of ann", key, int64(300)}, []any{ann.Claims.Finding, ann.Claims.Context, ann.Claims.SubjectKey, ann.Claims.Expires - ann.Claims.IssuedAt})
	signed, err := regulator.FeedVerdict(ctx, own.Challenge)
	require.NoError(t, err)
	assert.Equal(t, own.Token, signed.Token)
	assert.Equal(t, api.CodeNotFound, refusal(regulator.FeedVerdict(ctx, other.Challenge)))
	for _, path := range []string{"/v1/audit", "/v1/audit/records", "/v1/console/verdicts", "/v1/verdicts/" + other.Challenge} {
		assert.Equal(t, api.CodeForbidden, refusal(nil, regulator.Do(ctx, http.MethodGet, path, nil, nil)), path)
	}
	assert.Equal(t, api.CodeBadRequest, refusal(regulator.Feed(ctx, api.FeedQuery{Cursor: page.Cursor + "x"})))

	check("US-CO", "cy")
	run(secret, 1, "audit feed --cursor at -- false")
	run(secret, 0, "audit feed --cursor at -- dd of=copy")
	copied, err := os.ReadFile(filepath.Join(dir, "copy"))
	require.NoError(t, err)
	assert.Regexp(t, `^\{.*"sub":"ann".*\n\{.*"sub":"cy".*\n$`, string(copied), "a page that was not taken comes again")

	_, err = book.Erase(ctx, "bob")
	require.NoError(t, err)
	assert.Empty(t, run(secret, 0, "audit feed --cursor at"), "the erasure of another region's subject")
	assert.Contains(t, run(run(lab.AdminKey, 0, create+" --scope feed"), 0, "audit feed --cursor all"), `{"erasure":`)

	_, err = book.Erase(ctx, "ann")
	require.NoError(t, err)
	assert.Regexp(t, `^\{"erasure":.*"subject_ref":"`+ann.SubjectRef+`","up_to":3,.*$`, run(secret, 0, "audit feed --cursor at"))
	assert.Empty(t, run(secret, 0, "audit feed --cursor at"))
	whole := run(secret, 0, "audit feed --cursor anew")
	assert.Regexp(t, `^\{"erasure":.*"`+ann.SubjectRef+`".*\n\{"redacted":.*\n\{.*"sub":"cy".*$`, whole, "a reader with no cursor may have had a page")

	run(lab.AdminKey, 0, "tenants add rival")
	rival := lab.As(run(lab.AdminKey, 0, "api-keys create --tenant rival --scope feed"))
	empty, err := rival.Feed(ctx, api.FeedQuery{})
	require.NoError(t, err)
	assert.Equal(t, api.CodeBadRequest, refusal(regulator.Feed(ctx, api.FeedQuery{Cursor: empty.Cursor})), "another tenant's cursor")
	for region, want := range map[string]api.Code{"US-CO": "", "US-CO-2": api.CodeBadRequest} {
		reader := lab.As(run(lab.AdminKey, 0, create+" --scope feed --region "+region))
		assert.Equal(t, want, refusal(reader.Feed(ctx, api.FeedQuery{Cursor: page.Cursor})), "a cursor of US-CO with a key for %s", region)
	}

	// inShell runs a script in which feed is the command, and returns what it leaves in the file out.
	inShell := func(script string) string {
		command := lab.Command(lab.Env(secret))
		command.Args = []string{"sh", "-c", `feed() { "$0" audit feed --cursor at "$@"; }; ` + script + "; cat out", command.Path}
		command.Path, command.Dir = "/bin/sh", t.TempDir()
		out, _ := command.Output()
		return strings.TrimSpace(string(out))
	}
	assert.Equal(t, whole, inShell(`(ulimit -f 1; feed >>out); feed >>out`), "a write that fails leaves no torn line")
	assert.Equal(t, whole, inShell(`{ (ulimit -f 1; feed); feed; } >out`), "nor a hole for a run that shares its output")
	assert.Equal(t, "{torn\n"+whole, inShell(`printf {torn >out; feed >>out`), "a crash's torn line spoils no other")
	const killed = `feed -- sh -c 'kill -KILL $PPID; sleep 1; echo first >>out'; feed -- sh -c 'echo second >>out'`
	assert.Equal(t, "first\nsecond", inShell(killed), "a run waits for the sink of one that was killed")

	var previous string
	move := func(region string, lat float64) string {
		device := &api.DevicePosition{Position: api.Point{Lat: lat, Lon: -105}, AccuracyKm: 0.02}
		issued, err := lab.Challenge(book, api.Ask{Region: region, Subject: "di", SubjectKey: key, NearKm: new(500.0), Device: device, Previous: previous})
		require.NoError(t, err)
		verdict, err := book.Submit(ctx, api.Submission{Token: issued.Token})
		require.NoError(t, err)
		previous = verdict.Token
		return verdict.Challenge
	}
	// Only a position that timing bears out is held against later ones.
	beginInDenver := func(region string) {
		line := "check " + region + " --subject di --near-km 500 --device 39.741234,-104.99 --accuracy-km 1 --json"
		var out string
		lab.Unspoiled(func() { out = lab.Run(lab.EnvAt(labtest.Denver), dir, strings.Fields(line)...).Stdout }) // Any outcome will do.
		var first api.Verdict
		require.NoError(t, json.Unmarshal([]byte(out), &first))
		previous = first.Token
	}
	beginInDenver("US-CO-2")
	assert.Equal(t, api.CodeForbidden, refusal(regulator.FeedVerdict(ctx, move("US-CO", 40))), "its token has a place from another region's verdict")
	arrival := run(secret, 0, "audit feed --cursor at")
	assert.Regexp(t, `"km":0,"seconds":\d+,"impossible":true`, arrival)
	assert.NotContains(t, arrival, `"lat":39.741234`)
	beginInDenver("US-CO")
	assert.Empty(t, refusal(regulator.FeedVerdict(ctx, move("US-CO", 40))))

	assert.Eventually(t, func() bool { return refusal(brief.Feed(ctx, api.FeedQuery{})) == api.CodeUnauthorized }, time.Minute, 100*time.Millisecond)
}
