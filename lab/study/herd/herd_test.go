package herd

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"regioncheck/internal/ledger"
	"regioncheck/lab/cluster"
	"regioncheck/lab/labtest"
	"regioncheck/lab/study/rig"
)

// smallHerd writes a scenario of 1,200 checks, in which the first zone is lost for a second.
func smallHerd(t *testing.T) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "small.json")
	require.NoError(t, os.WriteFile(path, []byte(`{"seconds": 4, "coordinators": 3, "replicas": 3,
		"zones": [{"name": "a"}, {"name": "b", "rtt_ms": {"a": 2}}, {"name": "c", "rtt_ms": {"a": 2, "b": 2}}],
		"load": [{"tenant": "northline", "rate": [[0, 300]], "zipf": 0.5}],
		"faults": [{"at": 2, "do": "cut", "who": "zone:a", "for": 1}]}`), 0o600))
	return path
}

func execute(ctx context.Context, args ...string) (string, error) {
	var out bytes.Buffer
	cmd := Command()
	cmd.SetArgs(args)
	cmd.SetOut(&out)
	err := cmd.ExecuteContext(ctx)
	return out.String(), err
}

func requireWholeRun(t *testing.T, out string) {
	t.Helper()
	results := rig.Numbers(out)
	require.Len(t, results, 1, out)
	assert.InDelta(t, 1200, results[0]["checks"], 250, "each check is asked for once, in one zone or another\n%s", out)
	assert.Greater(t, results[0]["read_back"], 100.0, out)
	assert.Greater(t, results[0]["most_bytes_out"], 700.0, "the leader sends each body\n%s", out)
	assert.Contains(t, out, "during faults")
}

func TestAZoneIsLostOnOneMachine(t *testing.T) {
	out, err := execute(t.Context(), smallHerd(t), "--seconds", "4", "--hedge-share", "1", "--hedge-after", "0s",
		"--program", labtest.Program(t, "regioncheck"), "--data", t.TempDir())
	require.NoError(t, err, out)
	requireWholeRun(t, out)
	assert.Positive(t, rig.Numbers(out)[0]["duplicates"], "saves are hedged at once\n%s", out)
}

func TestPartsPlayOnePlan(t *testing.T) {
	block, err := cluster.ClaimBlock(nil)
	require.NoError(t, err)
	defer block.Release()
	var hosts []string
	for i := range 5 {
		hosts = append(hosts, block.Host(i))
	}
	program, plan := labtest.Program(t, "regioncheck"), filepath.Join(t.TempDir(), "plan.json")
	_, err = execute(t.Context(), "split", smallHerd(t), "--seconds", "4", "--program", program, "--out", plan,
		"--replicas", strings.Join(hosts[:3], ","), "--loads", strings.Join(hosts[3:], ","))
	require.NoError(t, err)
	outs := make([]string, len(hosts))
	parts, ctx := errgroup.WithContext(t.Context())
	for i, host := range hosts {
		parts.Go(func() (err error) {
			outs[i], err = execute(ctx, "part", plan, host, "--program", program, "--data", t.TempDir())
			return err
		})
	}
	require.NoError(t, parts.Wait())
	requireWholeRun(t, strings.Join(outs, ""))
}

func TestWrongAnswersAreFound(t *testing.T) {
	// Each case alters what the ledger returns for three checks, or what it holds afterwards.
	for name, alter := range map[string]func(returned, held []ledger.Saved) ([]ledger.Saved, []ledger.Saved){
		"":             func(r, h []ledger.Saved) (_, _ []ledger.Saved) { return r, h },
		"another body": func(r, h []ledger.Saved) (_, _ []ledger.Saved) { r[1].Body = nil; return r, h },
		"one number":   func(r, h []ledger.Saved) (_, _ []ledger.Saved) { r[1].Seq = 1; return r, h },
		"two verdicts": func(r, h []ledger.Saved) (_, _ []ledger.Saved) { r = append(r, r[0]); r[3].Seq = 4; return r, h },
		"lost":         func(r, h []ledger.Saved) (_, _ []ledger.Saved) { return r, h[:2] },
		"altered":      func(r, h []ledger.Saved) (_, _ []ledger.Saved) { h[1].Body = nil; return r, h },
	} {
		var checks [3]check
		var saved []ledger.Saved
		for i := range checks {
			k := &checks[i]
			k.ID[0], k.Tenant, k.Body = byte(i), "northline", fmt.Append(nil, i)
			saved = append(saved, ledger.Saved{ID: k.ID, Tenant: k.Tenant, Body: k.Body, Seq: uint64(i + 1)})
		}
		returned, held := alter(slices.Clone(saved), saved)
		a := newAnswers()
		for i := range returned {
			a.take(&checks[i%len(checks)], &returned[i])
		}
		found, err := a.readBack(t.Context(), func(_ context.Context, q ledger.Query) (ledger.Page, error) {
			return ledger.Page{Saved: held[q.After:][:1], Next: q.After + 1, More: int(q.After)+1 < len(held)}, nil
		})
		if name == "" {
			assert.NoError(t, err)
			assert.Equal(t, 3, found)
		} else {
			assert.ErrorIs(t, err, rig.ErrWrong, name)
		}
	}
}

func TestLateAndRefusedChecksAreMissed(t *testing.T) {
	seen := newTally(time.Second)
	seen.Seconds[0].Asked = 3
	seen.saved(&check{limit: time.Second}, time.Second)
	seen.saved(&check{limit: time.Second}, time.Second+1)
	assert.Equal(t, 666_667, seen.sum(0, 1).missedPerMillion())
}

func TestCatchingUpNeedsEveryReplica(t *testing.T) {
	looks := []look{
		{At: 1, Leader: "b", Most: 10, Least: 10, Whole: true},
		{At: 2, Leader: "b", Most: 20, Least: 20}, // The returning one has not answered.
		{At: 3, Leader: "b", Most: 30, Least: 30},
		{At: 4, Leader: "b", Most: 40, Least: 25, Whole: true},
		{At: 5, Leader: "b", Most: 50, Least: 45, Whole: true},
	}
	took, ok := caughtUp(looks, 1)
	assert.True(t, ok)
	assert.EqualValues(t, 4, took)
	_, ok = caughtUp(looks[:4], 1)
	assert.False(t, ok)
}

func TestHedgesHaveABudgetUnlessTheyWin(t *testing.T) {
	var h hedger
	assert.False(t, h.allows(leastHedgeDelay-1))
	for range hedgeBurst {
		require.True(t, h.allows(leastHedgeDelay))
	}
	assert.False(t, h.allows(time.Second))
	for range answersPerHedge {
		h.answered(time.Millisecond)
	}
	assert.True(t, h.allows(time.Second))
	assert.False(t, h.allows(time.Second))
	h.overtaken = slowAfter
	assert.True(t, h.allows(time.Second))
}

func TestALagIsTheAgeOfTheFirstVerdictThatIsLacked(t *testing.T) {
	// The leader saves 1,000 a second. One follower stands still from 1 s until 3 s.
	replicas := map[string][]sample{}
	for at := time.Duration(0); at <= 4*time.Second; at += lookEvery {
		has := float64(at.Milliseconds())
		replicas["leader"] = append(replicas["leader"], sample{at, figures{seriesVerdicts: has}})
		if at > time.Second && at <= 3*time.Second {
			has = 1100
		}
		replicas["follower"] = append(replicas["follower"], sample{at, figures{seriesVerdicts: has}})
	}
	behind, whole := lags(replicas), phase{from: 0, to: 5}
	assert.Zero(t, worstLagMs(behind["leader"], whole))
	assert.InDelta(t, 1900, worstLagMs(behind["follower"], whole), 1)
	assert.Equal(t, 1750*time.Millisecond, longestFarBehind(behind, whole))
	assert.Zero(t, longestFarBehind(behind, phase{from: 0, to: 1}))
}

func TestAStageIsTheLeadersAndIsBlankIfTheReleaseLacksIt(t *testing.T) {
	read := func(at time.Duration, leads int, sum float64, count int) sample {
		return sample{at, readFigures(fmt.Appendf(nil, "regioncheck_%s %d\nregioncheck_%s %g\nregioncheck_%s %d\n",
			seriesLeader, leads, stageSum("sync"), sum, stageCount("sync"), count))}
	}
	leader := leadersGrowth(map[string][]sample{
		"a": {read(0, 1, 1, 100), read(lookEvery, 1, 1.02, 110)},
		"b": {read(0, 0, 1, 100), read(lookEvery, 0, 9, 110)},
	}, phase{from: 0, to: 1})
	assert.Equal(t, "2.0", figure(leader.meanMs("sync"), 1))
	assert.Equal(t, "-", figure(leader.meanMs("attest"), 1))
}
