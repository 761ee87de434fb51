package mobile_test

// This file runs the C and Java examples against a real cluster.

import (
	"crypto/rand"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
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
)

var built = flag.String("built", "", "the folder that `.ci/apps compile` has filled")

// slow lets an emulator or a cold JVM take 30 ms to answer, at a cost of 100 km.
const slow = 30

func needBindings(t *testing.T) {
	t.Helper()
	if *built == "" {
		t.Skip("it needs C and Java: run .ci/apps")
	}
	t.Parallel()
}

func output(t *testing.T, env []string, args ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), args[0], args[1:]...)
	command.Env, command.Stderr = append(os.Environ(), env...), t.Output()
	out, err := command.Output()
	require.NoError(t, err, string(out))
	return strings.TrimSpace(string(out))
}

func TestTheCLibraryIsConfirmedOnBothProcessors(t *testing.T) {
	needBindings(t)
	lab, dir := labtest.Start(t, sandbox.Config{Slow: slow}), t.TempDir()
	relay, err := lab.Relay(labtest.Denver)
	require.NoError(t, err)
	defer relay.Close()
	caFile, seedFile := filepath.Join(dir, "ca.pem"), filepath.Join(dir, "seed")
	require.NoError(t, os.WriteFile(caFile, relay.CA(), 0o600))
	require.NoError(t, os.WriteFile(seedFile, make([]byte, 32), 0o600))
	backend, err := client.New(client.Config{URLs: relay.URLs(), CAFile: caFile, APIKey: lab.APIKeys[sandbox.Tenant]})
	require.NoError(t, err)
	defer backend.Close()

	for _, prove := range [][]string{
		{*built + "/java/prove", seedFile},
		{"qemu-aarch64", "-L", "/usr/aarch64-linux-gnu", *built + "/c-arm64/prove", seedFile},
	} {
		subjectKey := output(t, nil, prove...)
		// On a busy machine verifiers stall, and rightly void their reports.
		require.EventuallyWithT(t, func(try *assert.CollectT) {
			ask := api.Ask{Region: "US-CO", Subject: rand.Text(), SubjectKey: subjectKey, Hint: (*api.Point)(&labtest.Denver)}
			challenge, err := backend.Challenge(t.Context(), ask)
			require.NoError(try, err)
			text, _ := json.Marshal(challenge)
			submission := api.Submission{Token: challenge.Token}
			require.NoError(t, json.Unmarshal([]byte(output(t, nil, append(prove, string(text))...)), &submission.Reports))
			verdict, err := backend.Submit(t.Context(), submission)
			require.NoError(try, err)
			t.Log(prove[0], verdict.Outcome, verdict.Reason)
			assert.Equal(try, api.Confirmed, verdict.Outcome)
		}, 2*time.Minute, 50*time.Millisecond)
	}
}

func TestABettingDayFromJava(t *testing.T) {
	needBindings(t)
	lab := labtest.Start(t, sandbox.Config{
		Verifiers: slices.Concat(sandbox.Colorado, []string{"nyc-2", "nyc-8", "phl-2", "acy-5", "ttn-3"}),
		Regions:   []string{"US-CO", "US-NJ"}, Coordinators: 2, Slow: slow,
	})
	for _, line := range []string{"region recheck US-CO --speed-kmh 105", "region zones upload US-CO ../../examples/java/stadium.geojson"} {
		out, err := lab.Command(lab.Env(lab.APIKeys[sandbox.Tenant]), strings.Fields(line)...).CombinedOutput()
		require.NoError(t, err, string(out))
	}
	env := lab.EnvAt(geo.Point{Lat: 40.985, Lon: -104.9})
	for _, setting := range lab.EnvAt(geo.Point{Lat: 40.7357, Lon: -74.1724}) {
		env = append(env, "NEWARK_"+setting)
	}
	java := *built + "/java"
	printed := output(t, env, "java", "-Djava.library.path="+java, "-cp", java+"/regioncheck.jar:"+java+"/example:/usr/share/java/gson.jar", "sportsbook.Day")
	t.Log("\n" + printed)
	guide, err := os.ReadFile("../../examples/java/README.md")
	require.NoError(t, err)
	_, shown, _ := strings.Cut(string(guide), "```text\n")
	shown, _, _ = strings.Cut(shown, "\n```")
	// The age of the device's position comes off each life.
	lives := regexp.MustCompile(`lasts (\d|1[0-6]) s, where at home it lasted ([2-4]\d|5[0-2]) s`)
	assert.Equal(t, lives.Split(shown, -1), lives.Split(printed, -1))

	saved, err := lab.As(lab.APIKeys[sandbox.Tenant]).Audit(t.Context(), api.AuditQuery{Subject: "ann"})
	require.NoError(t, err)
	for _, state := range []string{"US-CO", "US-NJ"} {
		var there, read []uint64
		for _, verdict := range saved.Verdicts {
			if verdict.Region == state {
				there = append(there, verdict.Seq)
			}
		}
		key, err := lab.Admin().CreateAPIKey(t.Context(), api.NewAPIKey{Tenant: sandbox.Tenant, Scopes: []api.Scope{api.ScopeFeed}, Regions: []string{state}})
		require.NoError(t, err)
		page, err := lab.As(key.Secret).Feed(t.Context(), api.FeedQuery{})
		require.NoError(t, err)
		for _, verdict := range page.Verdicts {
			read = append(read, verdict.Claims.Seq)
		}
		assert.NotEmpty(t, read, state)
		assert.Equal(t, there, read, "the regulator of %s reads her checks there, and no others", state)
	}
}
