package cli_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/protocol/record/recordtest"
	"regioncheck/internal/protocol/signed"
	"regioncheck/lab/check/history"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/labtest"
	"regioncheck/lab/load"
)

// An auditor runs commands in one folder, with the tenant's key.
type auditor struct {
	*labtest.Lab
	t   *testing.T
	dir string
}

func (a auditor) run(code int, line string) string {
	a.t.Helper()
	command := a.Command(a.Env(a.APIKeys[sandbox.Tenant]), strings.Split(line, " ")...)
	command.Dir = a.dir
	out, _ := command.CombinedOutput()
	require.Equal(a.t, code, command.ProcessState.ExitCode(), "%s\n%s", line, out)
	return string(out)
}

func (a auditor) write(name, content string) {
	require.NoError(a.t, os.WriteFile(filepath.Join(a.dir, name), []byte(content), 0o600))
}

func TestAnAuditorsCommands(t *testing.T) {
	a := auditor{labtest.Start(t, sandbox.Config{}), t, t.TempDir()}
	a.extractsAndProofs()
	a.changes()
}

func (a auditor) extractsAndProofs() {
	t, key := a.t, " --lab --key "+a.AuditKey
	check := func(subjects ...string) {
		for _, subject := range subjects {
			a.Play(load.Prover{
				Tenant: sandbox.Tenant, Region: "US-CO", Subject: subject, Kind: history.Honest, Position: labtest.Denver,
				Hint: true, // Without one, a check may look again, which saves a second verdict.
			})
		}
	}
	check("alice", "bob")
	// As Notepad or PowerShell would save it.
	a.write("monday.checkpoint", "\uFEFF"+strings.ReplaceAll(a.run(0, "audit checkpoint"), "\n", "\r\n"))
	a.run(0, "audit export monday.jsonl")
	check("bob", "alice", "bob")
	a.run(0, "audit export tuesday.jsonl --after 2")
	assert.Contains(t, a.run(0, "verify tuesday.jsonl --after 2 --kept monday.jsonl --kept monday.checkpoint"+key), "one history")
	a.run(0, "audit export part.jsonl --after 2 --up-to 4")
	assert.Contains(t, a.run(0, "verify part.jsonl --after 2 --kept monday.jsonl"+key), "verdicts 3 to 4")
	a.run(0, "verify tuesday.jsonl --after 2 --kept part.jsonl"+key)
	assert.Contains(t, a.run(1, "audit export part.jsonl --after 2 --up-to 3"), "already goes on to verdict 4")

	unended := a.run(0, "audit export alice.jsonl --subject alice --region US-CO --from 2020-01-01 --to 2999-01-01")
	assert.Contains(t, unended, "holds 2 of")
	assert.Contains(t, unended, "The period has not ended")
	assert.NotContains(t, a.run(0, "verify alice.jsonl --complete"+key), "2999-01-01")
	assert.Contains(t, a.run(3, "verify alice.jsonl --until 2999-01-01"+key), "complete only until")
	a.run(0, "audit export long-ago.jsonl --subject alice --from 2020-01-01 --to 2020-01-02")
	a.run(0, "verify long-ago.jsonl --complete"+key)
	a.run(0, "audit export so-far.jsonl --subject alice --region US-CO --from 2020-01-01")
	assert.Contains(t, a.run(0, "verify so-far.jsonl --complete"+key), "no others match, up to verdict 5")
	extract, err := os.ReadFile(filepath.Join(a.dir, "alice.jsonl"))
	require.NoError(t, err)
	lines := slices.Collect(strings.Lines(string(extract)))
	a.write("cut.jsonl", strings.Join(slices.Delete(lines, len(lines)-2, len(lines)-1), ""))
	assert.Contains(t, a.run(3, "verify cut.jsonl"+key), "signed that 2 match")
	assert.Contains(t, a.run(3, "verify so-far.jsonl --kept monday.jsonl"+key), "audit prove")
	a.write("proof.json", a.run(0, "audit prove monday.checkpoint so-far.jsonl"))
	a.run(0, "verify so-far.jsonl --kept monday.jsonl --proof proof.json"+key)
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	require.NoError(t, err)
	unsaved := a.Command(a.Env(a.APIKeys[sandbox.Tenant]), "audit", "prove", "monday.checkpoint", "alice.jsonl")
	unsaved.Dir, unsaved.Stdout = a.dir, full
	assert.Error(t, unsaved.Run(), "the proof was not written")
	require.NoError(t, full.Close())

	assert.Contains(t, a.run(0, "audit export utah.jsonl --region US-UT"), "holds 0 of")
	assert.Contains(t, a.run(0, "audit export all.CSV"), "holds 5 of")
	assert.Contains(t, a.run(1, "audit export monday.jsonl --subject alice"), "needs a new file")
	a.run(1, "audit export never.csv --from 2021-01-01 --to 2020-01-01")
	assert.NoFileExists(t, filepath.Join(a.dir, "never.csv"))

	// An erasure cannot hide a verdict unseen, even in the middle of a search.
	auditor := a.As(a.APIKeys[sandbox.Tenant])
	page, err := auditor.BeginExtract(t.Context(), api.AuditQuery{Subject: "alice"}, 5)
	require.NoError(t, err)
	page, err = auditor.ContinueExtract(t.Context(), page.Manifest, 1)
	require.NoError(t, err)
	eraser, err := a.Admin().CreateAPIKey(t.Context(), api.NewAPIKey{Tenant: sandbox.Tenant, Scopes: []api.Scope{api.ScopeErase}})
	require.NoError(t, err)
	require.NoError(t, a.As(eraser.Secret).Do(t.Context(), "POST", "/v1/audit/erasures", api.NewErasure{Subject: "alice"}, nil))
	_, err = auditor.ContinueExtract(t.Context(), page.Manifest[:strings.LastIndex(page.Manifest, ".")+1]+strings.Repeat("A", 86), 9)
	require.ErrorContains(t, err, "manifest must be")
	page, err = auditor.ContinueExtract(t.Context(), page.Manifest, 9)
	require.NoError(t, err)
	manifest, _, err := signed.Peek[api.ManifestClaims](page.Manifest)
	require.NoError(t, err)
	assert.Equal(t, []uint64{1, 5}, []uint64{manifest.Count, manifest.Erased})
	a.run(0, "audit export erased.jsonl --subject alice")
	assert.Contains(t, a.run(0, "verify erased.jsonl"+key), "EXCEPT any up to verdict 5: the tenant erased this subject")
	a.run(0, "audit export bob.jsonl --subject bob")
	assert.NotContains(t, a.run(0, "verify bob.jsonl"+key), "EXCEPT")
}

func (a auditor) changes() {
	t, ctx := a.t, a.t.Context()
	_, err := a.Admin().PutTenant(ctx, "other", api.TenantSettings{})
	require.NoError(t, err)
	made, err := a.Admin().CreateAPIKey(ctx, api.NewAPIKey{Tenant: sandbox.Tenant, Scopes: []api.Scope{api.ScopeCheck}, Label: "till"})
	require.NoError(t, err)
	a.write("mine.json", `{"type":"Polygon","coordinates":[[[-106,38],[-104,38],[-104,40],[-106,40],[-106,38]]]}`)
	a.run(0, "region upload mine mine.json")
	a.write("servers.csv", "name,region,site,lat,lon\nweb-1,US-CO,Denver,39.74,-104.99\n")
	a.run(0, "fleet enrol servers.csv")
	var created api.FleetToken
	require.NoError(t, json.Unmarshal([]byte(a.run(0, "fleet tokens create --json")), &created))
	token := created.Secret
	_, err = a.As("").JoinFleet(ctx, api.FleetJoin{Token: token, Tenant: sandbox.Tenant, Name: "web-1", Key: recordtest.NewSigner(t).Public().String()})
	require.NoError(t, err)
	a.run(0, "fleet remove web-1")

	listed, id := a.run(0, "audit changes"), func(secret string) string { return catalog.HashSecret(secret)[:catalog.IDDigits] }
	own := "Z  key " + id(a.APIKeys[sandbox.Tenant])
	assert.Regexp(t, "(?s)"+strings.Join([]string{
		"operator's key " + id(a.AdminKey) + `[^\n]* api_key +` + made.ID + ` +added [^\n]*"till"`,
		own + `[^\n]* region +mine +added {"hash":"`,
		own + `[^\n]* server +web-1 +added `,
		own + `[^\n]* join_token +` + id(token) + ` +added `,
		"join token " + id(token) + ` +server +web-1 +key: - -> "ed25519:`,
		own + `[^\n]* server +web-1 +removed`,
	}, ".*"), listed)
	assert.Contains(t, listed, "US-CO (shared)")
	all := a.run(0, "audit changes --json")
	for _, hidden := range []string{"other", token, made.Secret, catalog.HashSecret(made.Secret)} {
		assert.NotContains(t, all, hidden)
	}
}
