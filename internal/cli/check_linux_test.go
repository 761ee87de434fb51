package cli_test

import (
	"crypto/rand"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/geo"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/labtest"
	"regioncheck/lab/world"
)

func TestACheckFromRequestToAudit(t *testing.T) {
	lab, dir := labtest.Start(t, sandbox.Config{}), t.TempDir()
	denver, cheyenne := lab.EnvAt(labtest.Denver), lab.EnvAt(labtest.Cheyenne)
	run := func(env []string, code int, args ...string) string {
		t.Helper()
		ended := lab.Run(env, dir, args...)
		require.Equal(t, code, ended.Code, "%v\n%s", args, ended)
		return ended.Stdout
	}
	// saved counts the verdicts: one for each check, unless the machine stalls.
	saved := 0
	unspoiled := func(code int, try func() labtest.Ended) string {
		t.Helper()
		var ended labtest.Ended
		saved += 1 + lab.Unspoiled(func() { ended = try() })
		require.Equal(t, code, ended.Code, ended.String())
		return ended.Stdout
	}
	check := func(env []string, code int, flags ...string) string {
		t.Helper()
		return unspoiled(code, func() labtest.Ended { return lab.Run(env, dir, append([]string{"check", "US-CO"}, flags...)...) })
	}

	assert.Contains(t, check(denver, 0, "--subject", "alice", "--hint", "39.74,-104.99"), "CONFIRMED in US-CO")
	alices := saved
	assert.Contains(t, check(cheyenne, 3, "--subject", "bob"), "INCONCLUSIVE in US-CO")
	var bobs strings.Builder
	for seq := alices + 1; seq <= saved; seq++ {
		fmt.Fprintf(&bobs, ` +%d .*INCONCLUSIVE.*"bob"\n`, seq)
	}
	run(denver, 1, "check", "US-ZZ")
	run(denver, 2, "check", "US-CO", "--hint", "Denver")

	// The tenant asks, and a prover with no API key answers.
	subjectKey := strings.TrimSpace(run(nil, 0, "keygen", "carol.key"))
	assert.Equal(t, subjectKey, strings.TrimSpace(run(nil, 0, "keygen", "carol.key")), "an existing key is kept")
	relay, err := lab.Relay(labtest.Denver)
	require.NoError(t, err)
	defer relay.Close()
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(relay.CA())
	tenant, err := client.New(client.Config{URLs: relay.URLs(), RootCAs: roots, APIKey: lab.APIKeys[sandbox.Tenant]})
	require.NoError(t, err)
	defer tenant.Close()
	var challenge *api.Challenge
	kept := unspoiled(0, func() labtest.Ended {
		challenge, err = lab.Challenge(tenant, api.Ask{Region: "US-CO", Subject: "carol", SubjectKey: subjectKey})
		require.NoError(t, err)
		encoded, err := json.Marshal(challenge)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(dir, "challenge.json"), encoded, 0o600))
		return lab.Run(lab.Env(""), dir, "prove", "challenge.json", "--key", "carol.key", "--json")
	})
	require.NoError(t, os.WriteFile(filepath.Join(dir, "kept.json"), []byte(kept), 0o600))

	assert.Len(t, strings.Split(strings.TrimSpace(run(denver, 0, "audit", "--json")), "\n"), saved)
	assert.Regexp(t, `^ +SEQ .*\n`+bobs.String()+`$`, run(denver, 0, "audit", "--subject", "bob"))
	assert.Contains(t, run(denver, 0, "audit", "show", challenge.ID), fmt.Sprintf("as verdict %d of northline", saved))

	assert.Contains(t, run(denver, 0, "audit", "export", "history.jsonl"), fmt.Sprint("verdicts 1 to ", saved))
	verify := []string{"verify", "history.jsonl", "--key", lab.AuditKey, "--kept", "kept.json"}
	assert.Contains(t, run(nil, 3, verify...), "comes from a lab")
	assert.Contains(t, run(nil, 0, append(verify, "--lab")...), fmt.Sprint("VERIFIED: verdicts 1 to ", saved))

	assert.Regexp(t, `waived +anchor\n`, check(denver, 0, "--subject", "dan", "--hint", "39.74,-104.99", "--waive", "anchor"))
	assert.Regexp(t, `CONFIRMED +\d +anchor +- `, run(denver, 0, "audit", "--subject", "dan"))
	run(denver, 0, "audit", "export", "history.jsonl")
	assert.Regexp(t, `by rule \d, waived: anchor +1\n`, run(nil, 0, append(verify, "--lab")...))

	// Every verifier is listed just where this file has it.
	require.NoError(t, os.WriteFile(filepath.Join(dir, "plan.csv"), world.File("verifiers.csv"), 0o600))
	changed := func(args ...string) string {
		return run(lab.Env(lab.AdminKey), 0, append([]string{"verifiers", "verdicts", "--changed"}, args...)...)
	}
	assert.NotContains(t, changed("--plan", "plan.csv", "--off-km", "0.001"), "alice")
	assert.Contains(t, changed("--plan", "plan.csv", "--off-km", "200"), `"alice" CONFIRMED, with 200 km more error INCONCLUSIVE`)
	assert.Contains(t, changed("den-*", "slc-1"), `"alice" CONFIRMED, without them INCONCLUSIVE`)
}

func TestACheckNamesTheVerifierThatItRestsOn(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, sandbox.Config{Slow: labtest.Slow})
	// Here only Denver's disc rules out Wyoming.
	env := lab.EnvAt(geo.Point{Lat: 40.7, Lon: -105})
	var printed []byte
	require.Eventually(t, func() bool { // A busy machine may give another reason.
		printed, _ = lab.Command(env, "check", "US-CO", "--subject", rand.Text()).Output()
		return strings.Contains(string(printed), "rests_on_one_verifier")
	}, time.Minute, 100*time.Millisecond)
	assert.Contains(t, string(printed), "does not hold without den-1")
}
