package cli_test

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/labtest"
	"regioncheck/lab/load"
	"regioncheck/lab/load/cheat"
)

func TestAProofOfDataOnARunningCluster(t *testing.T) {
	lab, dir := labtest.Start(t, sandbox.Config{}), t.TempDir()
	env := lab.EnvAt(labtest.Denver)
	try := func(args ...string) (code int, printed string) {
		ended := lab.Run(env, dir, args...)
		return ended.Code, ended.String()
	}
	run := func(want int, args ...string) string {
		t.Helper()
		code, out := try(args...)
		require.Equal(t, want, code, "%v\n%s", args, out)
		return out
	}
	write := func(content []byte, names ...string) {
		for _, name := range names {
			require.NoError(t, os.WriteFile(filepath.Join(dir, name), content, 0o600))
		}
	}
	store := func(names ...string) {
		content := make([]byte, 260_000)
		_, _ = rand.Read(content)
		write(content, names...)
	}
	commit := func(index string) string {
		return regexp.MustCompile(`data1:\S+`).FindString(run(0, "data", "commit", "copy", "--as", filepath.Join(dir, "disk"), "--out", index))
	}
	agent := []string{"agent", "--once", "--tenant", sandbox.Tenant, "--name", "db", "--key", "db.key", "--data", "."}
	// A busy machine can pause a verifier, which costs a check. The agent then waits for another slot.
	confirmed := func(args ...string) string {
		for range 2 {
			if code, out := try(args...); code == 0 {
				return out
			}
			time.Sleep(api.MinInterval)
		}
		return run(0, args...)
	}
	refused := func(commitment string) (out string) {
		lab.Unspoiled(func() {
			out = run(3, "check", "US-CO", "--hint", "39.74,-104.99", "--commitment", commitment, "--data", ".")
		})
		return out
	}

	write(make([]byte, 4096), "blank")
	assert.Contains(t, run(1, "data", "commit", "blank", "--out", "blank.index"), "100.0% of its blocks are blank")
	store("copy", "disk")
	first := commit("first.index")
	assert.Contains(t, run(0, "data", "check", "first.index", "copy"), first)
	write([]byte("name,country,site,lat,lon,interval,commitment,key\ndb,US-CO,Denver,39.74,-104.99,5,"+first+","+run(0, "keygen", "db.key")), "servers.csv")
	run(0, "fleet", "enrol", "servers.csv")
	assert.Contains(t, confirmed(agent...), "sampled blocks of "+first)

	t.Run("no ask proves other data in the server's name", func(t *testing.T) {
		row := func() api.ServerReport {
			report, err := lab.As(lab.APIKeys[sandbox.Tenant]).FleetReport(t.Context(), time.Now().Add(-time.Hour), time.Now().Add(time.Hour), func(time.Time) {})
			require.NoError(t, err)
			return report.Servers[0]
		}
		store("decoy")
		decoy := regexp.MustCompile(`data1:\S+`).FindString(run(0, "data", "commit", "decoy", "--out", "decoy.index"))
		_, out := try("check", "US-CO", "--subject", "db", "--key", "db.key", "--hint", "39.74,-104.99",
			"--context", api.ServerContext+row().Enrolment, "--commitment", decoy, "--data", "decoy.index")
		assert.Contains(t, out, "only its agent")
		assert.Equal(t, 1, row().Confirmed)
	})

	store("copy", "disk")
	assert.Regexp(t, `(?s)has changed.*data_not_proven`, refused(first))
	assert.Contains(t, run(3, "data", "check", "first.index"), "DOES NOT MATCH")
	second := commit("second.index")
	run(0, "fleet", "change", "db", "--data", second)
	time.Sleep(api.MinInterval) // A slot has one challenge whatever the commitment, so the first one's must end.
	assert.Contains(t, confirmed(agent...), second)

	require.NoError(t, os.Remove(filepath.Join(dir, "second.index")))
	assert.Regexp(t, `(?s)has no index.*data_not_proven`, refused(second))

	t.Run("moved data passes only if keys alone are checked", func(t *testing.T) {
		play := func(data bool) (verdict *api.Verdict) {
			lab.Unspoiled(func() {
				verdict = lab.Play(load.Prover{
					Tenant: sandbox.Tenant, Region: "US-CO", Subject: rand.Text(), Hint: true,
					Kind: cheat.MovedData, Site: labtest.Denver, Position: labtest.Cheyenne, Data: data,
				}).Verdict
			})
			return verdict
		}
		verdict := play(true)
		assert.Equal(t, []any{api.Inconclusive, api.ProofData}, []any{verdict.Outcome, verdict.Proof})
		assert.NotEqual(t, api.ReasonDataNotProven, verdict.Reason, "it has the data, but too far away")
		if verdict = play(false); verdict.Outcome != api.Confirmed {
			verdict = play(false)
		}
		assert.Equal(t, []any{api.Confirmed, api.ProofKey}, []any{verdict.Outcome, verdict.Proof})
	})

	run(0, "audit", "export", "log.jsonl")
	assert.Contains(t, run(0, "verify", "log.jsonl", "--lab", "--key", lab.AuditKey), "2 proved data")
}
