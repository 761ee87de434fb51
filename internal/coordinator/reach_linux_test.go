package coordinator_test

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/agent"
	"regioncheck/internal/pki/sig"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/labtest"
	"regioncheck/lab/run/scenario"
)

func TestBlockedProbesKeepAVerifierOutOfChallengesUntilTheyPass(t *testing.T) {
	t.Parallel()
	const victim = "slc-1"
	lab := labtest.Start(t, sandbox.Config{Faults: map[scenario.Action]scenario.Role{scenario.BlockProbes: scenario.Verifier}})
	tenant, key := lab.As(lab.APIKeys[sandbox.Tenant]), sig.NewSigner(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	await := func(picked bool) {
		require.Eventually(t, func() bool {
			issued, err := tenant.Challenge(t.Context(), api.Ask{Region: "US-CO", Subject: rand.Text(), SubjectKey: key.Public().String()})
			return err == nil && slices.ContainsFunc(issued.Verifiers, func(v api.Target) bool { return v.ID == victim }) == picked
		}, 40*time.Second, 100*time.Millisecond)
	}
	await(true)
	require.True(t, lab.Injure(scenario.BlockProbes, victim))
	await(false)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		metrics, _ := lab.Ops(t.Context(), "coordinator-1", "/metrics")
		for _, line := range []string{
			`regioncheck_verifier_route_failing{cause="no_reply",route="udp/ipv4",verifier="slc-1"} 1`,
			`regioncheck_verifier_route_failing{cause="no_reply",route="websocket/ipv4",verifier="slc-1"} 1`,
			`regioncheck_verifiers{state="unreachable"} 1`, `regioncheck_region_surrounded{region="US-CO"} 1`,
		} {
			assert.Contains(c, string(metrics), line)
		}
	}, 20*time.Second, 100*time.Millisecond)
	metrics, err := lab.Ops(t.Context(), "replica-1", "/metrics")
	require.NoError(t, err)
	assert.Regexp(t, `(?s)regioncheck_ledger_disk_free_bytes [1-9].*regioncheck_node_time_seconds [1-9]`, string(metrics))
	require.NoError(t, lab.Heal(scenario.BlockProbes, victim))
	await(true)
}

func TestProbesThatAreBlockedAtEveryVerifierAreAnOutageForWatchedServers(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, sandbox.Config{Faults: map[scenario.Action]scenario.Role{scenario.BlockProbes: scenario.Verifier}})
	tenant := lab.As(lab.APIKeys[sandbox.Tenant])
	require.NotNil(t, lab.Check(labtest.Denver).Verdict)
	_, err := tenant.Enrol(t.Context(), []api.Server{{Name: "a", Placement: api.Placement{
		Region: "US-CO", Site: "Denver", Position: api.Point{Lat: 39.74, Lon: -104.99}, IntervalSeconds: 5,
	}}})
	require.NoError(t, err)
	await := func(outage bool, lasting time.Duration) {
		since := time.Now()
		require.Eventually(t, func() bool {
			status, err := tenant.FleetStatus(t.Context(), api.FleetQuery{})
			if err != nil || slices.ContainsFunc(status.Outages, func(o api.Outage) bool { return o.Region == "US-CO" }) != outage {
				since = time.Now()
				return false
			}
			return time.Since(since) >= lasting
		}, 40*time.Second, 100*time.Millisecond)
	}
	await(false, 0)
	status := lab.SettledStatus()
	for _, v := range status.Verifiers {
		require.True(t, lab.Injure(scenario.BlockProbes, v.Name))
	}
	await(true, 4*time.Second) // It stays open from one uptime entry to the next.
	for _, v := range status.Verifiers {
		require.NoError(t, lab.Heal(scenario.BlockProbes, v.Name))
	}
	await(false, 0)
}

func TestWebSocketsThatFailAreNoOutageForAgentsAndCountAgainstNone(t *testing.T) {
	t.Parallel()
	for name, victims := range map[string][]string{"two": {"den-1", "slc-1"}, "all": sandbox.Colorado} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lab := labtest.Start(t, sandbox.Config{})
			tenant, key := lab.As(lab.APIKeys[sandbox.Tenant]), sig.NewSigner(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
			nodes, err := lab.Admin().Nodes(t.Context())
			require.NoError(t, err)
			for _, node := range nodes {
				if slices.Contains(victims, node.Name) {
					node.WebSocket = strings.Replace(lab.URLs[0], "https", "wss", 1) // The coordinator is the wrong service.
					require.NoError(t, lab.Admin().EditNode(t.Context(), node.NodeSpec))
				}
			}
			require.Eventually(t, func() bool {
				status, err := lab.Admin().Status(t.Context())
				return err == nil && len(victims) == len(slices.DeleteFunc(status.Verifiers, func(v api.VerifierStatus) bool { return len(v.Problems) == 0 }))
			}, 40*time.Second, 100*time.Millisecond)

			_, err = tenant.Enrol(t.Context(), []api.Server{{Name: "a", Key: key.Public().String(), Placement: api.Placement{
				Region: "US-CO", Site: "Denver", Position: api.Point(labtest.Denver), IntervalSeconds: 5,
			}}})
			require.NoError(t, err)
			mute := agent.Agent{
				Service: withEvidence{lab.As("")}, Tenant: sandbox.Tenant, Name: "a", Key: key, Log: slog.New(slog.DiscardHandler),
				Measure: func(context.Context, *api.Challenge) ([][]byte, error) { return nil, nil },
			}
			require.EventuallyWithT(t, func(c *assert.CollectT) {
				verdict, err := mute.Check(t.Context())
				require.NoError(c, err)
				assert.Equal(c, api.ReasonTooFewVerifiers, verdict.Reason)
				assert.Len(c, verdict.Evidence.Measurements, len(sandbox.Colorado))
				for _, m := range verdict.Evidence.Measurements {
					assert.Equal(c, slices.Contains(victims, m.Verifier), m.Reason == api.DiscardDown, m.Verifier)
				}
			}, 40*time.Second, 500*time.Millisecond)
			// An outage would be recorded within a quarter of a second.
			time.Sleep(time.Second)
			require.Eventually(t, func() bool {
				status, err := tenant.FleetStatus(t.Context(), api.FleetQuery{})
				return err == nil && len(status.Outages) == 0
			}, 40*time.Second, 100*time.Millisecond)
		})
	}
}

// withEvidence asks for the evidence of each verdict.
type withEvidence struct{ *client.Client }

func (w withEvidence) Submit(ctx context.Context, submission api.Submission) (*api.Verdict, error) {
	submission.WithEvidence = true
	return w.Client.Submit(ctx, submission)
}
